"""Draws docs/cut-times.svg from cut-times.csv. Requires Matplotlib."""

import csv
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.lines import Line2D
from matplotlib.ticker import NullLocator

DIRECTORY = Path(__file__).resolve().parent
TITLES = {
    "one machine": "One machine of 32 cores, 250,000 fills/s",
    "separate machines": "Separate machines of 8 cores, with TLS",
}
COLORS = {"Download": "#0072b2", "Cut of live books": "#d55e00", "Snapshot": "#009e73"}
PEER_COLOR = "#666666"
TICKS_MS = [1, 3, 10, 30, 100, 300, 1000, 3000]
Point = dict[str, str]


def get_column(points: list[Point], name: str) -> list[float]:
    return [float(point[name]) for point in points]


def draw_series(axes: Axes, series: str, points: list[Point]) -> None:
    color = COLORS.get(series, PEER_COLOR)
    # The horizontal offset keeps the whiskers of equal row counts apart.
    offset_factor = 1 + 0.04 * (list(COLORS).index(series) - 1) if series in COLORS else 1.15
    million_rows = [value * offset_factor for value in get_column(points, "million_rows")]
    medians_ms, slowest_ms = get_column(points, "median_ms"), get_column(points, "slowest_ms")
    axes.plot(million_rows, medians_ms, color=color, marker="o" if series in COLORS else "s", markersize=4)
    axes.vlines(million_rows, medians_ms, slowest_ms, color=color, linewidth=1)
    axes.plot(million_rows, slowest_ms, "_", color=color)
    if series not in COLORS:
        axes.text(million_rows[-1] * 1.1, medians_ms[-1], series, color=color, va="center")
    limited = [point for point in points if point["limit_ms"]]
    axes.plot(get_column(limited, "million_rows"), get_column(limited, "limit_ms"), ":x", color=color, markersize=5)


def draw_panel(axes: Axes, points: list[Point]) -> None:
    for series, series_points in groupby(points, itemgetter("series")):
        draw_series(axes, series, list(series_points))
    shard_counts = {int(point["million_rows"]): point["shard_servers"] for point in points if point["shard_servers"]}
    axes.set(xscale="log", yscale="log", xlim=(min(shard_counts) / 1.4, max(shard_counts) * 2), ylim=(0.8, 4000))
    axes.set_xticks(list(shard_counts), [f"{rows}\n({count})" for rows, count in shard_counts.items()])
    axes.set_yticks(TICKS_MS, [f"{tick:,}" for tick in TICKS_MS])
    axes.xaxis.set_minor_locator(NullLocator())
    axes.yaxis.set_minor_locator(NullLocator())
    axes.set_xlabel("Million rows (shard servers)")
    axes.grid(color="#e5e5e5")


def main() -> None:
    with open(DIRECTORY / "cut-times.csv", newline="") as file:
        points = list(csv.DictReader(file))
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "cut-times", "font.size": 9})
    figure, panels = plt.subplots(1, len(TITLES), figsize=(9.6, 4.6), sharey=True, layout="constrained")
    for axes, (hardware, title) in zip(panels, TITLES.items()):
        draw_panel(axes, [point for point in points if point["hardware"] == hardware])
        axes.set_title(title)
    panels[0].set_ylabel("From the request to verified delivery, ms")
    handles = [Line2D([], [], color=color, label=series) for series, color in COLORS.items()]
    handles += [
        Line2D([], [], color="black", marker=marker, linestyle=line_style, markersize=5, label=label)
        for marker, line_style, label in [("o", "", "Median"), ("_", "", "Slowest"), ("x", ":", "Hardware limit")]
    ]
    figure.legend(handles=handles, loc="outside lower center", ncols=len(handles), frameon=False)
    figure.savefig(DIRECTORY.parents[1] / "docs/cut-times.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
