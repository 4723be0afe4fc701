"""Takes CPUs away from their threads, as a busy hypervisor does. It needs real root."""

import os
import random
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

STALL_DURATION_S = 0.005
MEAN_INTERVAL_S = 0.1


def stall_cpu_repeatedly(cpu: int) -> None:
    """Spins at real-time priority, at a random offset in each interval."""
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        offset_s = random.uniform(0, MEAN_INTERVAL_S - STALL_DURATION_S)
        time.sleep(offset_s)
        end_time = time.monotonic() + STALL_DURATION_S
        while time.monotonic() < end_time:
            pass
        time.sleep(MEAN_INTERVAL_S - STALL_DURATION_S - offset_s)


@contextmanager
def stall_cpus(cpus: Iterable[int]) -> Iterator[None]:
    """The stalls of different CPUs are independent."""
    with ExitStack() as stack:
        processes = []
        for cpu in cpus:
            process = stack.enter_context(subprocess.Popen([sys.executable, __file__, str(cpu)]))
            stack.callback(process.kill)
            processes.append(process)
        yield
        statuses = [process.returncode for process in processes if process.poll() is not None]
        assert not statuses, f"stall processes exited early, with statuses {statuses}"


if __name__ == "__main__":
    stall_cpu_repeatedly(int(sys.argv[1]))
