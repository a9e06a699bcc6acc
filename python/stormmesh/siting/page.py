"""siting.html: the plans and a map of their gates, with no script and no outside resource."""
from html import escape

from .. import _core
from .results import Row, describe_scatter, format_gain, tabulate_plans

MAP_SIZE = 900
MARGIN = 20
PLAN_COLOURS = ["#b3261e", "#1a5fb4", "#26734d", "#7b3fa0", "#8a5a00"]
GATE_HEADER = ["Gate", "Pipe", "Manhole", "First in plan", "Saves beside the others in the search storms, m3"]
STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; margin: 2em auto; max-width: 62em; padding: 0 1em }
table { border-collapse: collapse; margin: 1em 0 }
th, td { border-bottom: 1px solid #d5dae1; padding: .3em .9em .3em 0; text-align: left }
svg { max-height: 90vh; width: 100%; background: #f6f8fa }
svg text { fill: white; font-size: 12px; font-weight: 600; text-anchor: middle; dominant-baseline: central }
"""


def format_table(rows: list[list[str]]) -> str:
    return "<table>" + "".join(
        "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in row) + "</tr>\n"
        for row, tag in zip(rows, ["th"] + ["td"] * len(rows))) + "</table>"


def draw_map(city: _core.City, gates: list[Row], colours: dict[int, str]) -> str:
    positions, link_ends = city.lay_out_network()
    xs, ys = zip(*positions)
    left, top, width, height = min(xs), max(ys), max(xs) - min(xs), max(ys) - min(ys)
    scale = MAP_SIZE / (max(width, height) or 1)
    points = [f"{MARGIN + (x - left) * scale:.1f} {MARGIN + (top - y) * scale:.1f}" for x, y in positions]
    points_by_node = dict(zip(city.nodes, points))
    pipes = "".join(f"M{points[start]}L{points[end]}" for start, end in link_ends)
    markers = [
        f'<g transform="translate({points_by_node[gate["node"]]})"><title>{escape(gate["pipe"])}</title>'
        f'<circle r="10" fill="{colours[gate["first_plan"]]}" stroke="white"/><text>{number}</text></g>\n'
        for number, gate in enumerate(gates, 1)
    ]
    return (f'<svg role="img" aria-label="Map of the gates" '
            f'viewBox="0 0 {width * scale + 2 * MARGIN:.0f} {height * scale + 2 * MARGIN:.0f}">'
            f'<path d="{pipes}" fill="none" stroke="#8793a3"/>\n{"".join(reversed(markers))}</svg>')


def format_page(title: str, city: _core.City, result: Row) -> str:
    gates = [row for row in result["candidates"] if row["first_plan"]]
    colours = {plan["requested_gate_count"]: PLAN_COLOURS[index % len(PLAN_COLOURS)]
               for index, plan in enumerate(result["plans"][1:])}
    legend = " ".join(f'<b style="color: {colour}">&#9679; added for {count} gates</b>'
                      for count, colour in colours.items())
    gains = {gate["pipe"]: format_gain(gate) for plan in result["plans"] for gate in plan["gates"]}
    gate_rows = [[
        str(number), gate["pipe"], gate["node"],
        str(gate["first_plan"]), gains[gate["pipe"]]
    ] for number, gate in enumerate(gates, 1)]
    harm_rows = [[row["pipe"], row["harm"]] for row in result["candidates"] if row["harm"]]
    return f"""<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>New gates: {escape(title)}</title><style>{STYLE}</style>
<h1>New gates: {escape(title)}</h1>
<p>Savings under <code>mesh</code> against today's city without control, over {len(result["storms"])} storms.
The first row controls only the existing equipment.
Unseen storms could reject a gate, but did not rank the gates.
Harm is judged in each storm of the whole record, and in one unbroken run of it.</p>
{format_table(tabulate_plans(result))}
<p>{describe_scatter(result)}</p>
<h2>Map</h2><p>{legend}</p>
{draw_map(city, gates, colours)}
{format_table([GATE_HEADER, *gate_rows])}
<h2>Rejected</h2>
{format_table([["Pipe", "Reason"], *harm_rows]) if harm_rows else "<p>None.</p>"}
</html>
"""
