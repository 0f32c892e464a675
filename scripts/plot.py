#!/usr/bin/env python3
"""Plot the reports of `quorate bench`. Needs matplotlib.

plot.py load OUT.svg RESULTS...      wait against load, a point for each run
plot.py failure OUT.svg RESULTS      wait and rate through one run's faults
plot.py scale OUT.svg RESULTS...     rate against machines, from merged reports

RESULTS is a folder that holds a report.json, or the file itself.
"""

import argparse
import json
import math
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

Report = dict[str, Any]

VERSION = 1
WAITS = {"p50_ms": "median", "p99_ms": "p99", "max_ms": "maximum"}


def read(path: Path) -> Report:
    """Read a report, and refuse one whose figures do not count."""
    file = path / "report.json" if path.is_dir() else path
    try:
        report: Report = json.loads(file.read_text(encoding="utf-8"))
    except (OSError, ValueError) as error:
        sys.exit(f"{file}: {error}")
    if report.get("version") != VERSION:
        sys.exit(f"{file}: version {report.get('version')} is unknown: want {VERSION}")
    if not report["passed"] or not report["stretches"]:
        sys.exit(f"{file}: this is not a load that passed its audit")
    return report


def label(axes: Axes, x: str, y: str) -> None:
    axes.set(xlabel=x, ylabel=y)
    axes.grid(alpha=0.3)
    for axis in (axes.xaxis, axes.yaxis):
        if axis.get_scale() == "log":
            axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axis.set_major_formatter(StrMethodFormatter("{x:,.10g}"))
        axis.set_minor_formatter(NullFormatter())


def draw_waits(axes: Axes, xs: Sequence[float], waits: dict[str, list[Any]], marker: str) -> None:
    """Draw each percentile. An infinite wait is a cross at the top edge."""
    unpaid: set[float] = set()
    for key, name in WAITS.items():
        ys = [float(wait) for wait in waits[key]]
        unpaid.update(x for x, y in zip(xs, ys, strict=True) if math.isinf(y))
        axes.plot(xs, [y if 0 < y < math.inf else math.nan for y in ys], marker=marker, label=name)
    if unpaid:
        edge = axes.get_xaxis_transform()
        axes.plot(sorted(unpaid), [0.98] * len(unpaid), "rx", transform=edge, label="never paid")
    axes.set_yscale("log")
    axes.legend()


def plot_load(figure: Figure, reports: list[Report]) -> None:
    reports.sort(key=lambda r: r["offered_per_second"])
    axes = figure.subplots()
    waits = {key: [r["whole"]["wait"][key] for r in reports] for key in WAITS}
    draw_waits(axes, [r["offered_per_second"] for r in reports], waits, "o")
    axes.set_xlim(left=0)
    label(axes, "withdrawals offered a second", "wait (ms)")


def plot_failure(figure: Figure, reports: list[Report]) -> None:
    if len(reports) != 1:
        sys.exit("failure takes one report")
    timeline = reports[0]["timeline"]
    whole_seconds = max(1, int(reports[0]["whole"]["to_ms"] / 1000))
    timeline = {key: values[:whole_seconds] for key, values in timeline.items()}
    seconds = [i + 0.5 for i in range(len(timeline["sent"]))]
    top, bottom = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    draw_waits(top, seconds, timeline, ".")
    for key in ("sent", "confirmed"):
        bottom.plot(seconds, timeline[key], label=key)
    bottom.set_ylim(bottom=0)
    bottom.legend()
    for stretch in reports[0]["stretches"][1:]:
        at = stretch["from_ms"] / 1000
        for axes in (top, bottom):
            axes.axvline(at, color="gray", linestyle="--", linewidth=1)
        top.text(at, 1.02, stretch["after"], transform=top.get_xaxis_transform(), rotation=20)
    label(top, "", "wait (ms)")
    label(bottom, "seconds", "a second")


def plot_scale(figure: Figure, reports: list[Report]) -> None:
    reports.sort(key=lambda r: r["hosts"])
    machines = [r["hosts"] for r in reports]
    rates = [r["whole"]["confirmed_per_second"] for r in reports]
    axes = figure.subplots()
    axes.plot(machines, rates, "o-", label="measured")
    line = [rates[0] * n / machines[0] for n in machines]
    axes.plot(machines, line, "--", color="gray", label="in proportion to the smallest")
    for n, rate in zip(machines, rates, strict=True):
        axes.annotate(
            f"{rate:,.0f}", (n, rate), xytext=(0, 7), textcoords="offset points", ha="center"
        )
    axes.set(xscale="log", yscale="log")
    axes.margins(0.1)
    axes.legend()
    label(axes, "machines, with the ledger and the load", "withdrawals confirmed a second")


PLOTS: dict[str, Callable[[Figure, list[Report]], None]] = {
    "load": plot_load,
    "failure": plot_failure,
    "scale": plot_scale,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("plot", choices=PLOTS)
    parser.add_argument("out", type=Path, help="the picture; its suffix chooses the format")
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--title", default="")
    args = parser.parse_args()
    figure = Figure(figsize=(8, 5), layout="constrained")
    PLOTS[args.plot](figure, [read(path) for path in args.results])
    figure.suptitle(args.title)
    figure.savefig(args.out)


if __name__ == "__main__":
    main()
