# Running the checks side by side

**The problem.** `.ci/run` took 30 minutes on 32 cores, since it ran ten targets in turn, and most of them leave most cores idle. `make test` took 12 minutes on two busy cores. The aims were 15 and 5.

**What changed.** No check was dropped. `make test` keeps two packages that start real clusters, and the others go to `test-long` whole, so `test/long.txt` no longer lists their tests one by one. Seventeen more slow tests joined that file. CI runs the targets that keep cores busy in one stage, and those on real clusters in a second.

| arrangement | result, one run each |
|---|---|
| Three stages, with the release in the first | Passed in 32 minutes, on 24 cores of an overloaded machine |
| Two stages, with the release in the first | Lint failed. `go list ./...` met the examples that the release copies into `dist` for a moment. |
| The release alone, and then two stages | Passed in 19 minutes 20 s, on an idle machine. Chosen. |

`make test` then took 8 minutes 45 s on two cores, with other work on the rest. So both aims are missed.

**What is left.** `test/promises` runs its ten scenarios in turn, for 581 s. The race detector takes 464 s on `store` alone, and runs two packages at a time. Running those scenarios at once would be the largest gain, but they judge time limits. The second stage already reaches a load of 270 in its first minutes, so nothing more was put beside it.
