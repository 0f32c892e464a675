# A script read a fleet's old ports

**Found by** CI, where `TestScripts/moves` waited a minute for a signer that refused connections, though `fleet up` had said that all were ready.

**Cause.** The test was wrong. It stopped a fleet, started it again in the background, and at once ran `health --wait`, which reads the directory once. If one of a host's ports is taken while its fleet is down, `fleet up` gives it others, and rewrites the directory. Ten fleets that restarted side by side showed that once in about 620 restarts: the same output, with the host's ports moved up by four. What took the port was not seen.

**Fix.** The three such places now wait for the line `ready` of `fleet up` before they run the same `health`. Other scripts read the directory again at each try.
