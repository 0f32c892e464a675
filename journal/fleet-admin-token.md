# A placed host's admin port had no token

**Problem.** `fleet place` put the admin port on loopback with no token, so every user of a host could read its requests.

**Fix.** Each signer host gets its own random `admin.token`, which a later `place` or `move` keeps. One token for the fleet would be shared by operators who don't trust each other.

**Test fleets.** Leaving `--test` fleets open was weighed, since scripts scrape them. They run on real hosts too, and are where an operator tries its monitoring, so they get tokens. Only the throwaway clusters of `dev` and `bench` stay open, by `open_admin` in their plan, which a real fleet ignores.

**Test.** `TestEachAdminPortHasASecretTokenThatLasts`.
