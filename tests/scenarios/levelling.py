"""Decides whether the resources and the latency of a soak have levelled off, and plots them."""

import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from scenarios.plot import COLORS, MARGIN, PANEL_GAP, PANEL_HEIGHT, WIDTH
from scenarios.report import Check

# A soak repeats one sequence of faults this often. The first cycle is the warm-up.
CYCLE_COUNT = 3

# (elapsed seconds, value), in the order of time.
Series = Sequence[tuple[float, float]]


@dataclass(frozen=True)
class Quantity:
    title: str
    max_growth_percent: float
    series_by_source: Mapping[str, Series]


def compute_cycle_medians(series: Series, duration_s: float) -> list[float]:
    cycle_s = duration_s / CYCLE_COUNT
    return [
        statistics.median(value for elapsed_s, value in series if elapsed_s // cycle_s == cycle)
        for cycle in range(CYCLE_COUNT)
    ]


def check_levelling(quantity: Quantity, duration_s: float) -> list[Check]:
    """Compares the medians of the last two cycles, which have the same faults."""
    checks = []
    for source, series in quantity.series_by_source.items():
        previous, last = compute_cycle_medians(series, duration_s)[-2:]
        name = f"growth % of {quantity.title} ({source})"
        checks.append(Check(name, 100 * (last / previous - 1), quantity.max_growth_percent))
    return checks


def format_quantity(quantity: Quantity, duration_s: float) -> str:
    return "\n".join(
        f"  {quantity.title} ({source}): cycle medians "
        + ", ".join(f"{median:.4g}" for median in compute_cycle_medians(series, duration_s))
        + f"; maximum {max(value for _, value in series):.4g}"
        for source, series in quantity.series_by_source.items()
    )


def draw_quantity(quantity: Quantity, duration_s: float) -> list[str]:
    """The axis is linear, from 0 to the maximum."""
    maximum = max(value for series in quantity.series_by_source.values() for _, value in series)
    sources = list(zip(quantity.series_by_source, COLORS, strict=False))
    legend = "".join(f'<tspan dx="12" fill="{color}">{name}</tspan>' for name, color in sources)
    elements = [
        f'<text y="-6">{quantity.title}{legend}</text>',
        f'<rect width="{WIDTH}" height="{PANEL_HEIGHT}" fill="none" stroke="#ddd"/>',
        f'<text x="-6" y="8" text-anchor="end">{maximum:.4g}</text>',
        f'<text x="-6" y="{PANEL_HEIGHT}" text-anchor="end">0</text>',
        f'<text x="{WIDTH + 6}" y="{PANEL_HEIGHT}">{duration_s / 60:.0f} min</text>',
    ]
    for name, color in sources:
        points = " ".join(
            f"{WIDTH * elapsed_s / duration_s:.0f},{PANEL_HEIGHT * (1 - value / maximum):.0f}"
            for elapsed_s, value in quantity.series_by_source[name]
        )
        elements.append(f'<polyline points="{points}" fill="none" stroke="{color}"/>')
    return elements


def draw_quantities(quantities: Sequence[Quantity], duration_s: float) -> str:
    pitch = PANEL_HEIGHT + PANEL_GAP
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH + 2 * MARGIN}"'
        f' height="{len(quantities) * pitch}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="#fff"/>',
    ]
    for index, quantity in enumerate(quantities):
        elements += [
            f'<g transform="translate({MARGIN},{index * pitch + PANEL_GAP - 10})">',
            *draw_quantity(quantity, duration_s),
            "</g>",
        ]
    return "\n".join([*elements, "</svg>\n"])
