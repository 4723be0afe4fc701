#!/usr/bin/env python3
"""Plots read p99 against throughput per core as SVG, from reports of `widecore bench --json`.

Each workload gets a panel, and each --label a line through the median of each rate. Every open-loop
run is a point, hollow if it failed. A run above the latency axis is drawn at its top.
"""

import argparse
import fileinput
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from html import escape

PANEL_WIDTH, PANEL_HEIGHT, MARGIN = 400, 300, 60
LEGEND_LINE_HEIGHT = 18
LATENCY_EXPONENTS = range(-1, 3)
COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000")


@dataclass(frozen=True)
class Run:
    workload: str
    label: str
    rate_per_core: float
    p99_ms: float
    budget_ms: float
    has_passed: bool


@dataclass(frozen=True)
class Panel:
    """Maps values to coordinates on logarithmic axes."""

    left: int
    rate_exponents: range

    def compute_x(self, rate: float) -> float:
        return self.left + PANEL_WIDTH * compute_fraction(rate, self.rate_exponents)

    def compute_y(self, latency_ms: float) -> float:
        return MARGIN + PANEL_HEIGHT * (1 - compute_fraction(latency_ms, LATENCY_EXPONENTS))


def compute_fraction(value: float, exponents: range) -> float:
    fraction = (math.log10(value) - exponents[0]) / (exponents[-1] - exponents[0])
    return min(max(fraction, 0), 1)


def parse_runs(lines: Iterable[str], core_count: int) -> Iterator[Run]:
    for report in map(json.loads, filter(str.strip, lines)):
        for run in report["search_steps"] + report["runs"]:
            if run["reads"] and not report["concurrency"]:
                yield Run(
                    report["workload"],
                    report["label"],
                    run["rate"] / core_count,
                    run["read_ms"]["p99"],
                    report["read_budget_ms"],
                    run["passed"],
                )


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "black") -> str:
    attributes = f'x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}"'
    return f"<text {attributes}>{escape(text)}</text>"


def format_line(points: Iterable[tuple[float, float]], color: str, dashes: str = "none") -> str:
    text = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{text}" fill="none" stroke="{color}" stroke-dasharray="{dashes}"/>'


def draw_axes(panel: Panel, title: str, budget_ms: float) -> Iterator[str]:
    right, bottom = panel.left + PANEL_WIDTH, MARGIN + PANEL_HEIGHT
    for exponent in panel.rate_exponents:
        x = panel.compute_x(10**exponent)
        yield format_line([(x, MARGIN), (x, bottom)], "#ddd")
        yield format_text(x, bottom + 16, f"{10**exponent:,}")
    for exponent in LATENCY_EXPONENTS:
        y = panel.compute_y(10**exponent)
        yield format_line([(panel.left, y), (right, y)], "#ddd")
        yield format_text(panel.left - 6, y + 4, f"{10**exponent:g}", "end")
    y = panel.compute_y(budget_ms)
    yield format_line([(panel.left, y), (right, y)], "#666", dashes="4")
    yield format_text(panel.left - 6, y + 4, f"{budget_ms:g}", "end")
    center = panel.left + PANEL_WIDTH / 2
    yield format_text(center, MARGIN - 16, f"{title}: read p99 in ms")
    yield format_text(center, bottom + 36, "operations/s per server core")


def draw_series(panel: Panel, runs: list[Run], color: str) -> Iterator[str]:
    latencies_by_rate = defaultdict(list)
    for run in runs:
        latencies_by_rate[run.rate_per_core].append(run.p99_ms)
        x, y = panel.compute_x(run.rate_per_core), panel.compute_y(run.p99_ms)
        fill = color if run.has_passed else "none"
        yield f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3" fill="{fill}" stroke="{color}"/>'
    medians = [
        (panel.compute_x(rate), panel.compute_y(statistics.median(latencies)))
        for rate, latencies in sorted(latencies_by_rate.items())
    ]
    yield format_line(medians, color)


def draw_plot(runs: list[Run]) -> Iterator[str]:
    workloads = sorted({run.workload for run in runs})
    labels = list(dict.fromkeys(run.label for run in runs))
    colors = {label: COLORS[index % len(COLORS)] for index, label in enumerate(labels)}
    exponents = [math.log10(run.rate_per_core) for run in runs]
    rate_exponents = range(math.floor(min(exponents)), math.floor(max(exponents)) + 2)
    width = MARGIN + len(workloads) * (PANEL_WIDTH + MARGIN)
    legend_top = PANEL_HEIGHT + 2 * MARGIN
    height = legend_top + LEGEND_LINE_HEIGHT * len(labels)
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        'font-family="sans-serif" font-size="13">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    for index, workload in enumerate(workloads):
        panel = Panel(MARGIN + index * (PANEL_WIDTH + MARGIN), rate_exponents)
        panel_runs = [run for run in runs if run.workload == workload]
        yield from draw_axes(panel, workload, panel_runs[0].budget_ms)
        for label, color in colors.items():
            if series := [run for run in panel_runs if run.label == label]:
                yield from draw_series(panel, series, color)
    for index, (label, color) in enumerate(colors.items()):
        yield format_text(MARGIN, legend_top + LEGEND_LINE_HEIGHT * index, label, "start", color)
    yield "</svg>"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=6, help="server cores of each cluster")
    parser.add_argument("reports", nargs="*", help="files with one report per line; default: stdin")
    arguments = parser.parse_args()
    if arguments.cores < 1:
        parser.error(f"--cores must be positive, not {arguments.cores}")
    with fileinput.input(arguments.reports) as report_lines:
        all_runs = list(parse_runs(report_lines, arguments.cores))
    if not all_runs:
        parser.error("the reports contain no open-loop run with reads")
    print("\n".join(draw_plot(all_runs)))
