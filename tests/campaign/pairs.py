"""Events that overlap in pairs. Each is a context manager: it begins on entry, and ends on exit."""

import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from campaign.events import OUTAGE_DURATIONS_S, print_step
from campaign.fleet import RACKS, RECOVERY_TIMEOUT_S, REMOTE_RACKS, Fleet, Interval, Member, Ring
from campaign.load import Load
from campaign.requests import ALIAS, ROW_COLUMNS, format_table_creation
from faults.client import classify_response, decode_cells, decode_row
from faults.history import Outcome
from faults.injection import abort_filesystem
from harness.frames import Frame, RawConnection, make_query_frame

JOIN_COUNT = 6
# A join with little data lasts about 3 s, so the second event must follow soon.
JOIN_DELAYS_S = (0, 0.4, 0.8, 1.5)
OVERLAP_DURATIONS_S = (3, 16)
LINK_UP_DURATIONS_S = (0.3, 1, 3)
LINK_DOWN_DURATIONS_S = (1, 5, 16)
SAFE_TO_STOP_TIMEOUT_S = 10
# From docs/manual/recovery.md: the time until a failed node is suspended and has its waivers, and
# the time that an empty node needs to observe its peers.
SUSPENSION_DELAY_S = 15
OBSERVATION_DELAY_S = 2


class EventPairs:
    def __init__(self, fleet: Fleet, load: Load, seed: int) -> None:
        self._fleet = fleet
        self._load = load
        self._random = random.Random(seed)
        self._initial_size = len(fleet.members)
        self._alias_version = 0
        self._executor = ThreadPoolExecutor(1)
        self._refreshes: Future[None] | None = None
        # The members that the events of the present pair have stopped or damaged.
        self._targets: list[Member] = []
        # For each target that has lost its disk, the time from that loss until its start.
        self._disk_losses: dict[Member, Interval] = {}

    def draw_pairs(self, pair_count: int) -> Iterator[str]:
        """Yields all ordered pairs of two kinds in a random order, before it repeats one."""
        events = [
            self.reboot_as_planned,
            self.join_six,
            self.rebuild_node,
            self.make_disk_read_only,
            self.break_rack_link,
            self.refresh_alias,
        ]
        if len(self._fleet.list_datacenters()) > 1:
            events.append(self.flap_datacenter)
        pairs = [f"{a.__name__}+{b.__name__}" for a, b in itertools.permutations(events, 2)]
        self._random.shuffle(pairs)
        return itertools.islice(itertools.cycle(pairs), pair_count)

    def schedule_pairs(self, names: Iterable[str]) -> Iterator[Callable[[], None]]:
        """Each name is FIRST+SECOND. Decommissions restore the size of the fleet after a join."""
        for name in names:

            def run_pair(name: str = name) -> None:
                self._run_pair(*name.split("+"))

            run_pair.__name__ = name
            yield run_pair
            if len(self._fleet.members) > self._initial_size:
                yield self.decommission_surplus

    def decommission_surplus(self) -> None:
        members = self._fleet.members[self._initial_size :]
        for member in members:
            self._load.coordinators.remove(member)
        with ThreadPoolExecutor(len(members)) as executor:
            list(executor.map(lambda each: each.node.run_admin_command("decommission"), members))
        for member in members:
            self._fleet.stop_process(member, signal.SIGTERM)
            self._fleet.retire_member(member)

    @contextmanager
    def reboot_as_planned(self) -> Iterator[None]:
        """Does nothing if check-safe-to-stop refuses all candidates."""
        deadline = time.monotonic() + SAFE_TO_STOP_TIMEOUT_S
        for member in itertools.cycle(self._list_candidates()):
            if member.try_command("check-safe-to-stop") is not None:
                break
            if time.monotonic() > deadline:
                print_step("  skipped: no node is safe to stop")
                yield
                return
            time.sleep(0.1)
        self._record_target(member, "stops")
        self._fleet.stop_process(member, signal.SIGTERM)
        self._fleet.isolate_members([member])
        member.node.clear_runtime_directory()
        yield
        self._fleet.start_process(member)

    @contextmanager
    def join_six(self) -> Iterator[None]:
        """The join continues after the exit. It begins when the cluster lets it."""
        observer = self._fleet.list_healthy()[0]
        for rack in itertools.islice(itertools.cycle(RACKS), JOIN_COUNT):
            self._fleet.start_process(self._fleet.declare_member(rack))
        self._hold_state(5, lambda: (observer.try_command("status") or {}).get("topology_change"))
        yield

    @contextmanager
    def rebuild_node(self) -> Iterator[None]:
        """The node starts with an empty disk, at the entry or at the exit."""
        member = self._list_candidates()[0]
        self._record_target(member, "loses its disk")
        self._fleet.cut_power([member])
        member.erase_disk()
        loss = self._disk_losses[member] = Interval(time.monotonic())

        def start_member() -> None:
            print_step(f"  {member} starts")
            self._fleet.start_process(member)
            loss.end = time.monotonic()

        if self._random.random() < 0.5:
            start_member()
        yield
        if not member.process:
            start_member()

    @contextmanager
    def make_disk_read_only(self) -> Iterator[None]:
        """A reboot ends it."""
        member = next(each for each in self._list_candidates() if each.disk_image.exists())
        self._record_target(member, "gets a read-only disk")
        member.has_failed_disk = True
        member.begin_outage()
        abort_filesystem(member.node.data_directory)
        yield
        self._fleet.cut_power([member])
        member.remount_disk()
        member.has_failed_disk = False
        self._fleet.start_process(member)

    @contextmanager
    def break_rack_link(self) -> Iterator[None]:
        first, second = self._random.sample(RACKS, 2)
        print_step(f"  {first} and {second} lose their link")
        with self._fleet.disconnect_racks([first], [second]):
            yield

    @contextmanager
    def flap_datacenter(self) -> Iterator[None]:
        stop_event, generator = threading.Event(), random.Random(self._random.random())

        def toggle_link() -> None:
            while not stop_event.is_set():
                with self._fleet.disconnect_racks(RACKS, REMOTE_RACKS):
                    print_step("  the datacenters lose their link")
                    stop_event.wait(generator.choice(LINK_DOWN_DURATIONS_S))
                print_step("  the datacenters have their link")
                stop_event.wait(generator.choice(LINK_UP_DURATIONS_S))

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(toggle_link)
            try:
                yield
            finally:
                stop_event.set()
        future.result()

    @contextmanager
    def refresh_alias(self) -> Iterator[None]:
        """Refreshes repeat until the exit. The last one continues after it."""
        stop_event = threading.Event()

        def repeat_refreshes() -> None:
            self._refresh_alias_once()
            while not stop_event.wait(1):
                self._refresh_alias_once()

        self._refreshes = self._executor.submit(repeat_refreshes)
        try:
            yield
        finally:
            stop_event.set()

    def _run_pair(self, *names: str) -> None:
        """The events end in a random order. Returns when the fleet has recovered."""
        self._targets.clear()
        self._disk_losses.clear()
        with ExitStack() as cleanup:
            stacks = {name: cleanup.enter_context(ExitStack()) for name in names}
            delays_s = JOIN_DELAYS_S if names[0] == "join_six" else OUTAGE_DURATIONS_S
            for name, durations_s in zip(names, (delays_s, OVERLAP_DURATIONS_S), strict=True):
                print_step(f"  begin {name}")
                stacks[name].enter_context(getattr(self, name)())
                self._hold_state(self._random.choice(durations_s))
            first_name, second_name = self._random.sample(names, 2)
            print_step(f"  end {first_name}")
            stacks[first_name].close()
            self._hold_state(self._random.choice((0.2, 5)))
            faulty_members = [member for member in self._targets if member.is_in_outage()]
            print_step(f"  end {second_name}, with {faulty_members} in an outage")
        if self._is_evidence_lost():
            self._hold_state(5, lambda: not any(each.is_in_outage() for each in self._targets))
            if any(each.is_in_outage() for each in self._targets):
                print_step("  confirm-disks, because no node can know")
                self._fleet.list_healthy()[0].node.run_admin_command("confirm-disks")
        self._fleet.wait_until_recovered()
        if self._refreshes:
            self._refreshes.result()
        self._load.coordinators[:] = self._fleet.members

    def _is_evidence_lost(self) -> bool:
        """Whether only a lost disk could have shown that the disk of a rebooted node is current."""
        ring = Ring(self._fleet.members)
        return any(
            abs(peer.outages[-1].start - loss.start) < SUSPENSION_DELAY_S
            and peer.outages[-1].start < loss.end + OBSERVATION_DELAY_S
            for member, loss in self._disk_losses.items()
            for peer in ring.list_data_peers(member).intersection(self._targets)
        )

    def _hold_state(self, duration_s: float, is_done: Callable[[], object] = bool) -> None:
        """Meanwhile ends the outages of the members that serve again."""
        deadline = time.monotonic() + duration_s
        while not is_done() and (remaining_s := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_s, 0.3))
            for member in self._targets:
                self._fleet.end_outage_if_ready(member)

    def _list_candidates(self) -> list[Member]:
        """Returns healthy members in a random order, but first the data peers of a target."""
        members = [each for each in self._load.coordinators if each not in self._targets]
        ring = Ring(self._fleet.members)
        peers = {
            peer
            for target in self._targets
            for peer in ring.list_data_peers(target)
            if peer.datacenter == target.datacenter
        }
        self._random.shuffle(members)
        return sorted(members, key=lambda member: member not in peers)

    def _record_target(self, member: Member, action: str) -> None:
        print_step(f"  {member} in {member.rack} {action}")
        self._targets.append(member)

    def _refresh_alias_once(self) -> None:
        """Follows docs/manual/refresh.md, with a rollback. The load keeps each row's timestamp."""
        old, new = f"version{self._alias_version}", f"version{self._alias_version + 1}"
        self._repeat_statement(format_table_creation(f"faults.{new}"))
        self._repeat_statement(f"ALTER ALIAS {ALIAS} FOR {old} ALSO WRITE {new}")
        inserts: dict[int, str] = {}
        response = self._repeat_statement(f"SELECT {ROW_COLUMNS} FROM faults.{old}")
        for user_bytes, *cells in decode_cells(response, 4)[0]:
            user, row = int.from_bytes(user_bytes, signed=True), decode_row(*cells)
            inserts[user] = inserts.get(user, "") + (
                f"INSERT INTO faults.{new} (user, feature, value) "
                f"VALUES ({user}, {row.feature}, '{row.value}') USING TIMESTAMP {row.timestamp}; "
            )
        for statements in inserts.values():
            self._repeat_statement(f"BEGIN UNLOGGED BATCH {statements} APPLY BATCH", "EACH_QUORUM")
        for read_table, other_table in ((new, old), (old, new), (new, old)):
            switch = Interval(time.monotonic())
            self._load.alias_switches.append(switch)
            self._repeat_statement(f"ALTER ALIAS {ALIAS} FOR {read_table} ALSO WRITE {other_table}")
            switch.end = time.monotonic()
            time.sleep(0.5)
        self._repeat_statement(f"ALTER ALIAS {ALIAS} FOR {new}")
        self._repeat_statement(f"DROP TABLE IF EXISTS faults.{old}")
        self._alias_version += 1
        print_step(f"  the alias reads {new}")

    def _repeat_statement(self, text: str, level: str = "QUORUM") -> Frame:
        deadline, error = time.monotonic() + RECOVERY_TIMEOUT_S, "no connection"
        while time.monotonic() < deadline:
            member = random.choice(
                [each for each in self._load.coordinators if not each.is_in_outage()]
            )
            with suppress(OSError), RawConnection(member.node.address, timeout_s=15) as connection:
                connection.send_startup()
                response = connection.exchange_frame(make_query_frame(text, level=level))
                outcome, error = classify_response(response)
                if outcome == Outcome.OK:
                    return response
                print_step(f"  repeating {text[:60]!r} after {member} answered {error}")
            time.sleep(1)
        raise TimeoutError(f"after {RECOVERY_TIMEOUT_S} s: {text[:60]!r} fails with {error}")
