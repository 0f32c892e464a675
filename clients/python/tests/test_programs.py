"""Whole programs that never close their client, and fork, outlive their main thread or are
interrupted. Each must end by itself, with nothing on standard error."""

import subprocess
import sys
import textwrap

from cluster import PAYEE, ClusterCase

PRELUDE = f"""
import atexit, dataclasses, gc, multiprocessing, os, signal, sys, threading, time
from quorate import Client, Status, Withdrawal, load_key

def connect():
    key = load_key(sys.argv[1] + "/requester.pem")
    return Client.from_directory(sys.argv[1] + "/directory.toml", sys.argv[2], key)

def pay(id):
    [r] = client.withdraw([Withdrawal(id, "{PAYEE}", 50_000)], timeout=30)
    assert (r.id, r.status) == (id, Status.CONFIRMED)
    return id

client = connect()
"""


class ProgramsTest(ClusterCase):
    def output(self, program: str) -> str:
        text = PRELUDE + textwrap.dedent(program)
        command = [sys.executable, "-c", text, str(self.folder / "dev"), self.treasury]
        ran = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        self.assertEqual((ran.returncode, ran.stderr), (0, ""))
        return ran.stdout

    def test_forks_while_paying(self) -> None:
        program = f"""
            import warnings
            warnings.filterwarnings("ignore", ".*multi-threaded", DeprecationWarning)
            pay("parent")
            mine = [client.submit([Withdrawal(f"p{{i}}", "{PAYEE}", 50_000)]) for i in range(50)]
            with multiprocessing.get_context("fork").Pool(3) as pool:
                print(*pool.map(pay, ["c1", "c2", "c3"]), flush=True)
            if not (child := os.fork()):
                pay("c4")
                del client
                gc.collect()
                sys.exit()
            print(os.waitpid(child, 0)[1], sum(not f.result()[0].error for f in mine), pay("after"))
        """
        self.assertEqual(self.output(program), "c1 c2 c3\n0 50 after\n")

    def test_pays_after_the_main_thread_has_ended(self) -> None:
        program = """
            for i, s in enumerate(client.signers):  # so that it has to look names up
                url = s.url.replace("127.0.0.1", "localhost")
                client.signers[i] = dataclasses.replace(s, url=url)
            client.balance()
            client.close()

            def late():
                threading.main_thread().join()
                print(pay("late"))

            threading.Thread(target=late).start()
            atexit.register(lambda: print(pay("last")))
        """
        self.assertEqual(self.output(program), "late\nlast\n")

    def test_is_interrupted_and_goes_on(self) -> None:
        program = """
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.02)
                pay("interrupted")
            except KeyboardInterrupt:
                print(pay("interrupted"))
        """
        self.assertEqual(self.output(program), "interrupted\n")

    def test_is_interrupted_at_every_point_and_goes_on(self) -> None:
        """Signals are handled as a function begins, and as one in C returns."""
        program = f"""
            def interrupted(call, left):
                def profile(frame, event, arg):
                    nonlocal left
                    left -= event in ("call", "c_return")
                    if left == 0:
                        raise KeyboardInterrupt
                try:
                    sys.setprofile(profile)
                    call()
                    sys.setprofile(None)
                except KeyboardInterrupt:
                    return True

            w = [Withdrawal("again", "{PAYEE}", 50_000)]
            client.withdraw(w)
            gc.disable()  # finalizers would be interrupted too
            for call in lambda: client.withdraw(w), client.balance, client.close:
                point = 1
                while interrupted(call, point):
                    client.submit(w).result(20)
                    point += 1
                print(point > 5, end=" ")
        """
        self.assertEqual(self.output(program), "True " * 3)

    def test_a_callback_cannot_end_the_clients_thread(self) -> None:
        program = f"""
            def callback(_):
                if threading.current_thread() is not threading.main_thread():
                    raise KeyboardInterrupt
            future = client.submit([Withdrawal("raises", "{PAYEE}", 50_000)])
            future.add_done_callback(callback)
            future.result()
            print(client.submit([Withdrawal("on", "{PAYEE}", 50_000)]).result(20)[0].status.name)
        """
        self.assertEqual(self.output(program), "CONFIRMED\n")

    def test_clients_that_are_dropped_leave_nothing_open(self) -> None:
        program = f"""
            from quorate.loop import process
            for i in range(5):
                future = connect().submit([Withdrawal(f"d{{i}}", "{PAYEE}", 50_000)])
                print(future.result()[0].status.name, end=" ")
            while any(s.fileno() >= 0 for s in list(process.loop.sockets)):
                time.sleep(0.05)
        """
        self.assertEqual(self.output(program), "CONFIRMED " * 5)
