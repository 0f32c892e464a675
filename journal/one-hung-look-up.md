# The look-up that once hung for 60 s

One look-up in a test of the Go client hung once before 0.3.0. Nothing more was recorded.

Two hangs of look-ups have been mended since ([one](reads-without-a-quorum.md), [the other](list-in-six-of-seven.md)), and nothing shows that it was either. The client's tests then ran 24 times, on 2 and 8 threads, on a machine with a load average of 70 to 90: `go test ./client -count=12 -cpu 2,8`. All passed. It is not reproduced, and has no test.
