"""Draws a recording as an SVG image with one point per second."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from scenarios.report import Recording
from scenarios.traffic import Counts

WIDTH, PANEL_HEIGHT, PANEL_GAP, MARGIN = 720, 110, 40, 70
COLORS = ("#1f77b4", "#2ca02c", "#d62728", "#9467bd", "#ff7f0e")


@dataclass(frozen=True)
class Panel:
    """Its axis is logarithmic, from 10**min_exponent to 10**max_exponent."""

    title: str
    get_value: Callable[[Counts], float]
    min_exponent: int
    max_exponent: int
    target: float | None = None

    def compute_y(self, value: float) -> float:
        exponent = math.log10(min(max(value, 10**self.min_exponent), 10**self.max_exponent))
        return (
            PANEL_HEIGHT * (self.max_exponent - exponent) / (self.max_exponent - self.min_exponent)
        )


PANELS = (
    Panel(
        "Reads that fail or take over 2 ms, %", lambda each: 100 * each.late_read_share, -2, 2, 5
    ),
    Panel("p99 of successful reads, ms", lambda each: each.read_p99_ms, -1, 3, 2),
    Panel("Successful operations per second", lambda each: each.successes, 2, 6),
)


def draw_rule(y: float, style: str) -> str:
    return f'<line x2="{WIDTH}" y1="{y:.0f}" y2="{y:.0f}" {style}/>'


def draw_panel(recording: Recording, panel: Panel) -> list[str]:
    step = WIDTH / len(recording.seconds)
    event_width = (recording.event_end - recording.event_start) * step
    elements = [
        f'<text y="-6">{panel.title}</text>',
        f'<rect x="{recording.event_start * step:.0f}" width="{event_width:.0f}"'
        f' height="{PANEL_HEIGHT}" fill="#fff3d6"/>',
    ]
    for exponent in range(panel.min_exponent, panel.max_exponent + 1):
        y = panel.compute_y(10**exponent)
        elements.append(draw_rule(y, 'stroke="#ddd"'))
        elements.append(f'<text x="-6" y="{y + 4:.0f}" text-anchor="end">{10**exponent:,}</text>')
    if panel.target is not None:
        elements.append(
            draw_rule(panel.compute_y(panel.target), 'stroke="#000" stroke-dasharray="4"')
        )
    for group, color in zip(recording.list_groups(), COLORS, strict=False):
        points = " ".join(
            f"{(index + 0.5) * step:.1f},{panel.compute_y(panel.get_value(second[group])):.0f}"
            for index, second in enumerate(recording.seconds)
            if group in second
        )
        elements.append(f'<polyline points="{points}" fill="none" stroke="{color}"/>')
    return elements


def draw_recording(recording: Recording) -> str:
    height = len(PANELS) * (PANEL_HEIGHT + PANEL_GAP) + PANEL_GAP
    legend = "".join(
        f'<tspan dx="12" fill="{color}">{group}</tspan>'
        for group, color in zip(recording.list_groups(), COLORS, strict=False)
    )
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH + 2 * MARGIN}" height="{height}"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="#fff"/>',
        f'<text x="{MARGIN}" y="{height - 14}">{recording.name}: {len(recording.seconds)} s,'
        f" with the event shaded{legend}</text>",
    ]
    for index, panel in enumerate(PANELS):
        top = PANEL_GAP + index * (PANEL_HEIGHT + PANEL_GAP) - 10
        elements += [
            f'<g transform="translate({MARGIN},{top})">',
            *draw_panel(recording, panel),
            "</g>",
        ]
    return "\n".join([*elements, "</svg>\n"])
