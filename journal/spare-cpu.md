# Spending spare CPU on the wait

**Problem.** On one quiet machine at 2,000 a second the p99 was 32 ms, with signers 40% busy. The aim was half of 0.2.0's.
