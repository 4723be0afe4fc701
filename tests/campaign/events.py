"""The events of a production cluster. Each returns once its fault or operation has ended."""

import random
import signal
import time
from collections.abc import Callable, Iterable
from functools import partial

from campaign.fleet import RACKS, RECOVERY_TIMEOUT_S, Fleet, Member, Ring
from campaign.load import Load, execute_query
from harness.cluster import wait_until

# Before the failure detector reacts, before a suspension, and after it.
OUTAGE_DURATIONS_S = (0.2, 5, 16)


def print_step(text: str) -> None:
    print(time.strftime("%T", time.gmtime()), text, flush=True)


class Events:
    def __init__(self, fleet: Fleet, load: Load, seed: int) -> None:
        self.dead_member: Member | None = None
        self.fleet = fleet
        self._load = load
        self._random = random.Random(seed)

    def list_events(self) -> list[Callable[[], None]]:
        """Those that need no operator in the present state, other than confirm-disks."""
        events = [
            self.crash_process,
            self.crash_repeatedly,
            self.crash_all_processes,
            self.restart_as_planned,
            self.reboot_node,
            self.reboot_leader,
            self.reboot_rack,
            self.reboot_site,
            self.move_node,
            self.pause_nodes,
            self.isolate_node,
            self.isolate_rack,
            self.replace_disk,
            self.replace_node,
            self.remove_node,
            self.add_node,
            self.decommission_node,
            self.alter_table,
        ]
        return events if self.dead_member else [*events, self.lose_machine_in_site_reboot]

    def kill_machine(self) -> None:
        """It stays dead until end_dead_period()."""
        self.dead_member = self._choose_member()
        self.fleet.cut_power([self.dead_member])

    def end_dead_period(self) -> None:
        assert self.dead_member
        self._random.choice([self.fleet.start_process, self._start_successor])(self.dead_member)
        self.dead_member = None

    def crash_process(self) -> None:
        member = self._choose_member()
        self.fleet.stop_process(member)
        self._start_after_outage([member])

    def crash_repeatedly(self) -> None:
        member = self._choose_member()
        for _ in range(8):
            self.fleet.stop_process(member)
            self.fleet.start_process(member)
            time.sleep(self._random.uniform(0.05, 1))

    def crash_all_processes(self) -> None:
        members = self.fleet.list_running()
        for member in members:
            self.fleet.stop_process(member)
        self._start_in_random_order(members)

    def restart_as_planned(self) -> None:
        member = self._choose_member(self._list_unaffected_members())
        wait_until(
            lambda: member.try_command("check-safe-to-stop") is not None,
            f"{member} is safe to stop",
            RECOVERY_TIMEOUT_S,
        )
        self.fleet.stop_process(member, signal.SIGTERM)
        self.fleet.start_process(member)

    def reboot_node(self) -> None:
        self._reboot_members([self._choose_neighbor()])

    def reboot_leader(self) -> None:
        def list_leaders() -> list[Member]:
            members = self.fleet.list_running()
            return [each for each in members if each.node.sum_metric("widecore_metadata_leader")]

        wait_until(list_leaders, "the metadata log has a leader")
        self._reboot_members(list_leaders()[:1])

    def reboot_rack(self) -> None:
        self._reboot_members(self.fleet.list_rack(self._random.choice(RACKS)))

    def reboot_site(self) -> None:
        members = self.fleet.list_running()
        self.fleet.cut_power(members)
        self._start_in_random_order(members)

    def lose_machine_in_site_reboot(self) -> None:
        """No node can tell this from a rollback, so it is the only event with confirm-disks."""
        lost_member = self._choose_member()
        survivors = [member for member in self.fleet.members if member != lost_member]
        self.fleet.cut_power(self.fleet.members)
        self._start_in_random_order(survivors)
        wait_until(
            lambda: all((member.try_command("status") or {}).get("nodes") for member in survivors),
            "the survivors have started",
            RECOVERY_TIMEOUT_S,
        )
        survivors[0].node.run_admin_command("confirm-disks")
        self.fleet.wait_until_recovered()
        self._start_successor(lost_member)

    def move_node(self) -> None:
        member = self._choose_neighbor()
        self.fleet.cut_power([member])
        self.fleet.change_address(member)
        self._start_after_outage([member])

    def pause_nodes(self) -> None:
        """The pause moves from node to node."""
        for _ in range(2):
            member = self._choose_neighbor()
            member.begin_outage()
            member.node.send_signal(signal.SIGSTOP)
            time.sleep(self._random.choice(OUTAGE_DURATIONS_S))
            member.node.send_signal(signal.SIGCONT)

    def isolate_node(self) -> None:
        self._isolate_members([self._choose_neighbor()])

    def isolate_rack(self) -> None:
        self._isolate_members(self.fleet.list_rack(self._random.choice(RACKS)))

    def replace_disk(self) -> None:
        member = self._choose_neighbor()
        self.fleet.cut_power([member])
        member.erase_disk()
        self._start_after_outage([member])

    def replace_node(self) -> None:
        self._start_successor(self._kill_unaffected_member())

    def remove_node(self) -> None:
        member = self._kill_unaffected_member()
        self._choose_member().node.run_admin_command("remove-node", "--node", member.node.address)
        self.fleet.retire_member(member)
        self._load.coordinators.remove(member)
        self.add_node()

    def add_node(self) -> None:
        self._add_member(min(self._list_complete_racks(), key=self._count_members))

    def decommission_node(self) -> None:
        member = self._choose_member(self.fleet.list_rack(max(RACKS, key=self._count_members)))
        self._load.coordinators.remove(member)
        member.node.run_admin_command("decommission")
        self.fleet.stop_process(member, signal.SIGTERM)
        self.fleet.retire_member(member)

    def alter_table(self) -> None:
        statement = f"ALTER TABLE faults.features ADD column_{time.time_ns()} int"
        execute_query(self._choose_member(), statement)

    def wait_until_stable(self) -> None:
        self.fleet.wait_until_recovered()
        if self.dead_member:
            self._wait_for_waivers()

    def _wait_for_waivers(self) -> None:
        for member in self._list_peers_of_dead_member():
            count_waivers = partial(member.node.sum_metric, "widecore_recovery_waived_exclusions")
            wait_until(count_waivers, f"{member} has a waiver")

    def _choose_member(self, members: Iterable[Member] | None = None) -> Member:
        return self._random.choice(list(members or self.fleet.list_running()))

    def _list_peers_of_dead_member(self) -> list[Member]:
        if not self.dead_member:
            return []
        peers = Ring(self.fleet.members).list_data_peers(self.dead_member)
        return [member for member in self.fleet.members if member in peers]

    def _choose_neighbor(self) -> Member:
        """Returns a member that shares data with the dead one, if there is one."""
        return self._choose_member(self._list_peers_of_dead_member())

    def _list_unaffected_members(self) -> list[Member]:
        """Returns the members without which every range has a quorum."""
        peers = self._list_peers_of_dead_member()
        return [member for member in self.fleet.list_running() if member not in peers]

    def _list_complete_racks(self) -> list[str]:
        """A join in the rack of the dead member waits for it if it gives up a range."""
        return [rack for rack in RACKS if not self.dead_member or self.dead_member.rack != rack]

    def _count_members(self, rack: str) -> int:
        return len(self.fleet.list_rack(rack))

    def _kill_unaffected_member(self) -> Member:
        member = self._choose_member(self._list_unaffected_members())
        self.fleet.cut_power([member])
        self.fleet.wait_until_marked_down(member)
        return member

    def _add_member(self, rack: str, **settings: object) -> None:
        member = self.fleet.declare_member(rack)
        self.fleet.start_process(member, **settings)
        self.fleet.wait_until_recovered()
        self._load.coordinators.append(member)

    def _start_successor(self, member: Member) -> None:
        self.fleet.wait_until_marked_down(member)
        self._add_member(member.rack, replace_address=member.node.address)
        self.fleet.retire_member(member)
        self._load.coordinators.remove(member)

    def _reboot_members(self, members: list[Member]) -> None:
        self.fleet.cut_power(members)
        self._start_after_outage(members)

    def _isolate_members(self, members: list[Member]) -> None:
        self.fleet.isolate_members(members)
        time.sleep(self._random.choice(OUTAGE_DURATIONS_S))
        for member in members:
            self.fleet.reconnect_member(member)

    def _start_after_outage(self, members: list[Member]) -> None:
        time.sleep(self._random.choice(OUTAGE_DURATIONS_S))
        self._start_in_random_order(members)

    def _start_in_random_order(self, members: list[Member]) -> None:
        for member in self._random.sample(members, len(members)):
            self.fleet.start_process(member)
            time.sleep(self._random.uniform(0, 0.1))
