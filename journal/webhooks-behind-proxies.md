# Webhooks and events behind proxies

**The problem.** With `--webhook-batch 1000` and a back end that takes 100 KiB, one burst of deposits stopped all webhooks: the same body was posted for ever. A back end that needs over 15 s for a large batch has the same effect with no 413. Events came 20 to 30 s late through nginx. And the only probe needed the token that can spend, and failed when webhooks did.

**Batches.**

| option | verdict |
|---|---|
| Split on each 413, and remember nothing | Simple, but a limit of a quarter of the batch sends every byte three times, for ever. |
| Halve a limit, and keep it | A back end that hangs for a few minutes would leave batches of one until a restart. |
| Halve it, and grow it by 1/64 for each full batch that is taken | Chosen. It doubles in 45 batches, so a fixed limit costs one refused post in about 45. |

These are counts from the rule, and were not timed. The limit is in bytes, and starts below nginx's 1 MiB. A timeout or a 504 halves it too. The 15 s now run from the last byte that was sent.

Parts bring one hazard. If an early part parks a treasury, later parts must leave that treasury's events out, or they would arrive out of order. `TestNoLaterPartHasEventsOfATreasuryThatWasParked` holds that.

**The probe.** `/v1/health` keeps its meaning, since the manual tells people to alert on its 503. `/v1/live` asks neither the group nor the back end. A restart or another gateway mends neither, and a call without a token should cost the signers nothing.
