"""The program, a town to run in it, and ways to look at a page."""

import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ["TIDEWARP"]).resolve()
SMALL, PHOLD = ROOT / "scenarios/small.toml", ROOT / "scenarios/phold.toml"
# Only a hang takes this long, however busy the machine.
HANG_MS = 120_000

SIDE = 10
# An id that would run as a script if a page took it for markup.
BRIDGE = "</script><img src=x onerror=alert(1)>"


def tidewarp(*arguments):
    subprocess.run([PROGRAM, *arguments], check=True, timeout=600)


def run_town(folder, bridges, end="08:15"):
    """A grid in Ohio's coordinates, whose west bank drives to its east bank. `bridges` gives their ids by row."""
    nodes, links = (
        ["node_id,x_coord,y_coord"],
        ["link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes"],
    )
    demand = ["o_zone_id,d_zone_id,volume"]
    for y in range(SIDE):
        for x in range(SIDE):
            nodes.append(f"n{x}-{y},{1_500_000 + 1000 * x},{1_000_000 + 1000 * y}")
            if y + 1 < SIDE:
                links.append(f"north{x}-{y},n{x}-{y},n{x}-{y + 1},false,305,50,1800,1")
            if x == SIDE // 2 - 1:
                links += [f"{bridges[y]},n{x}-{y},n{x + 1}-{y},false,305,50,900,1"] if y in bridges else []
            elif x + 1 < SIDE:
                links.append(f"east{x}-{y},n{x}-{y},n{x + 1}-{y},false,305,50,1800,1")
            if x < SIDE // 2:
                demand.append(f"n{x}-{y},n{SIDE - 1 - x}-{(y + 1) % SIDE},40")
    files = folder / "files"
    files.mkdir(parents=True)
    config = ["long_length,speed,crs", "meter,kph,3735"]
    for name, lines in {"node": nodes, "link": links, "demand": demand, "config": config}.items():
        (files / f"{name}.csv").write_text("\n".join(lines) + "\n")
    tidewarp("import", "gmns", files, "--period", "07:00-08:00", "--out", folder / "town")
    tidewarp(
        "run",
        folder / "town/scenario.toml",
        "--set",
        f"end={end}",
        "--set",
        "output.aside_ledger=true",
        "--workers",
        "2",
        "--out",
        folder / "morning",
    )
    return folder / "morning"


def figure(page, label):
    """The large number on the card with this label."""
    return page.locator(".figures .card").filter(has=page.get_by_text(label, exact=True)).locator("b")


def card(page, title):
    return page.locator(".card").filter(has=page.get_by_role("heading", name=title, exact=True))


def rows(page, title):
    """A table's cells, each as its lines of text."""
    lines = card(page, title).locator("tbody tr").all()
    return [[cell.split("\n") for cell in line.locator("td").all_inner_texts()] for line in lines]


def number(text):
    return float(re.sub(r"[^\d.-]", "", text.replace("−", "-")))


def colours(canvas, least_alpha=200):
    """How many opaque pixels a canvas has of each colour, once it has been redrawn."""
    counts = canvas.evaluate("""async (canvas, leastAlpha) => {
        await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
        const counts = new Map();
        const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
        copy.drawImage(canvas, 0, 0);
        for (const pixel of new Uint32Array(copy.getImageData(0, 0, canvas.width, canvas.height).data.buffer)) {
            if (pixel >>> 24 > leastAlpha) counts.set(pixel & 0xffffff, (counts.get(pixel & 0xffffff) ?? 0) + 1);
        }
        return [...counts];
    }""", least_alpha)
    return {(pixel & 255, pixel >> 8 & 255, pixel >> 16): count for pixel, count in counts}
