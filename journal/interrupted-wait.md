# An interrupt in concurrent.futures.wait hung the Python client

**Found by** a second look at the client, and shown by an independent tester of the clients: after one SIGINT, `balance(timeout=3)` never returned.

**Cause.** `wait` takes every future's lock in a Python loop, and an interrupt leaves some held. The one thread of all clients then blocked on one of them.

**Fix.** That thread reads a future's state without the lock, and only tries the lock to finish it. If it is held, it comes back later. 120 of 120 interrupted programs now ended by themselves.

**Left.** A future whose lock stays held ends only when that thread waits on it with `result`, which lets the lock go. Standard futures are no better. Replacing the lock was rejected, since its holder may merely be slow.

**Test.** `test_a_future_whose_lock_is_left_held_stops_no_other_call`.

**A second lock.** The finder's script failed again later, at its 21st try. The interrupt had come inside the `threading.Event` on which `wait` sleeps, and finishing a future sets that. So 120 of 120 had been luck. Each wait on one of our futures now gets an event on `queue.SimpleQueue`, which holds no lock in Python. `test_an_interrupt_anywhere_in_a_wait_leaves_no_lock_that_finishing_takes` raises at each call inside `wait`, and hung without it.
