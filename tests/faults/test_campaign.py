"""A short run of the campaign of production events, on nine nodes."""

from pathlib import Path

from campaign.events import Events
from campaign.fleet import run_fleet
from campaign.load import Load
from campaign.runner import list_wrong_answers, run_events


def test_no_request_with_a_healthy_quorum_fails(private_namespaces: None, tmp_path: Path) -> None:
    with run_fleet(tmp_path, 9, {}) as fleet, Load(fleet, rate=200, weights={"table": 1}) as load:
        events = Events(fleet, load, seed=1)
        schedule = [
            events.kill_machine,
            events.reboot_site,
            events.replace_disk,
            events.move_node,
            events.replace_node,
            events.end_dead_period,
        ]
        failures = run_events(events, load, schedule)
    assert list_wrong_answers(load)[:5] == []
    assert failures == []
