# The soak

The command is in [the manual](../docs/promises.md#a-soak).

## The first try failed

It was stopped after 19 minutes. After one outage a new payment took 11.8 s, and a pause took up to 15.9 s. It found that [each release asked for the signer's health](each-release-asked-for-health.md), and that [the collector had no room](the-collector-had-no-room.md).
