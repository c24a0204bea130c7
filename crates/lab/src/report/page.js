"use strict";

const [report, timelines] = JSON.parse(document.getElementById("data").textContent);
const COLORS = ["#2b7bd6", "#e0820a", "#1fa187", "#a35fd0"];
const PLOT = { width: 600, height: 210, left: 46, right: 590, top: 18, bottom: 186 };
// Occurrences of one fault on several shops share a mark if they start within this time.
const FAULT_MERGE_S = 1;

renderSummary();
renderSelector();

function renderSummary() {
  document.title = report.title;
  for (const id of ["title", "theme", "verdict"]) getElement(id).textContent = report[id];
  getElement("verdict").className = report.exit_status === 0 ? "pass" : "fail";
  report.rows.forEach((cells, index) => {
    const row = appendElement(getElement("checks"), "tr");
    for (const cell of cells) appendElement(row, index === 0 ? "th" : "td", cell);
    row.firstChild.className = { pass: "pass", FAIL: "fail" }[cells[0]] ?? "";
  });
  for (const [title, rows] of report.flow_timelines) {
    const details = appendElement(getElement("flow-timelines"), "details");
    appendElement(details, "summary", title);
    const table = appendElement(details, "table");
    rows.forEach((cells, index) => {
      const row = appendElement(table, "tr");
      for (const cell of cells) appendElement(row, index === 0 ? "th" : "td", cell);
    });
  }
  for (const invariant of report.invariants) {
    const row = appendElement(getElement("invariants"), "tr");
    const count = invariant.violation_count;
    appendElement(row, "td", count ? "FAIL" : "pass").className = count ? "fail" : "pass";
    const cell = appendElement(row, "td", invariant.title + (count ? ` (${count} violations)` : ""));
    for (const example of invariant.examples) appendElement(cell, "div", example).className = "examples";
  }
  for (const note of report.notes) appendElement(getElement("notes"), "li", note);
}

function renderSelector() {
  const selector = getElement("timeline");
  for (const { shop, group, shop_count } of timelines) {
    appendElement(selector, "option", shop ? `${shop} (${group})` : `group ${group}, ${shop_count} ${shop_count === 1 ? "shop" : "shops"}`);
  }
  selector.onchange = () => renderTimeline(timelines[selector.selectedIndex]);
  const failure = report.rows.find((cells) => cells[0] === "FAIL")?.join(" ") ?? "";
  const candidates = [
    timelines.findIndex(({ shop }) => shop && failure.includes(`${shop} (`)),
    timelines.findIndex((timeline) => listFaults(timeline).length > 0),
  ];
  selector.selectedIndex = candidates.find((index) => index >= 0) ?? 0;
  if (timelines.length > 0) selector.onchange();
}

function renderTimeline(timeline) {
  const faults = listFaults(timeline);
  getElement("charts").replaceChildren();
  getElement("faults").replaceChildren();
  for (const chart of timeline.charts) renderChart(timeline, chart, faults);
  for (const fault of faults) {
    const end = fault.end_s === null ? "" : ` to ${formatNumber(fault.end_s)} s`;
    const targets = [
      ...fault.hubs.map((index) => `hub ${index}`),
      ...fault.connectors.map((index) => `connector ${index}`),
      ...(fault.shop ? [fault.shops.size > 1 ? `${fault.shops.size} shops` : fault.shop] : []),
    ];
    const text = `${fault.kind} at ${formatNumber(fault.start_s)} s${end}`;
    appendElement(getElement("faults"), "li", [text, ...targets].join(", "));
  }
}

function listFaults(timeline) {
  const faults = [];
  for (const fault of report.faults) {
    if (fault.shop && (timeline.shop ? fault.shop !== timeline.shop : fault.group !== timeline.group)) continue;
    const same = faults.findLast((other) => other.shop && other.kind === fault.kind);
    if (fault.shop && same && fault.start_s - same.start_s < FAULT_MERGE_S) same.shops.add(fault.shop);
    else faults.push({ ...fault, shops: new Set([fault.shop]) });
  }
  for (const change of report.link_changes.filter(({ groups }) => groups.includes(timeline.group))) {
    faults.push({ ...change, kind: change.description, hubs: [], connectors: [] });
  }
  return faults.sort((first, second) => first.start_s - second.start_s);
}

function renderChart(timeline, chart, faults) {
  const figure = appendElement(getElement("charts"), "figure");
  const scope = timeline.shop_count > 1 ? (chart.is_maximum ? ", worst shop" : ", sum of shops") : "";
  appendElement(figure, "figcaption", `${chart.title} (${chart.unit}${scope})`);
  const svg = appendShape(figure, "svg", { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img" });
  const { start_s: start, step_s: step } = timeline;
  const end = start + step * Math.max(1, chart.series[0].values.length);
  // Warm-up does not set the scale, and is clipped to it.
  const values = chart.series.flatMap((series) => series.values.slice(Math.floor(-start / step))).filter((value) => value !== null);
  const valueStep = findTickStep(Math.max(...values, 0) - Math.min(...values, 0) || 1, 4);
  const lowest = Math.floor(Math.min(...values, 0) / valueStep) * valueStep;
  const highest = Math.max(1, Math.ceil(Math.max(...values) / valueStep)) * valueStep;
  const toX = (time) => PLOT.left + ((Math.min(time, end) - start) / (end - start)) * (PLOT.right - PLOT.left);
  const toY = (value) => PLOT.bottom - Math.min(1, Math.max(0, (value - lowest) / (highest - lowest))) * (PLOT.bottom - PLOT.top);
  const appendBand = (from, to, className) =>
    appendShape(svg, "rect", { class: className, x: toX(from), width: toX(to) - toX(from), y: PLOT.top, height: PLOT.bottom - PLOT.top });

  appendBand(start, 0, "warmup");
  for (let value = lowest; value < highest + valueStep / 2; value += valueStep) {
    appendShape(svg, "line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: toY(value), y2: toY(value) });
    appendShape(svg, "text", { x: PLOT.left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatNumber(value));
  }
  const timeStep = findTickStep(end - start, 8);
  for (let time = Math.ceil(start / timeStep) * timeStep; time < end; time += timeStep) {
    appendShape(svg, "text", { x: toX(time), y: PLOT.bottom + 16, "text-anchor": "middle" }, `${formatNumber(time)} s`);
  }
  let labelEnd = 0;
  faults.forEach((fault, index) => {
    const x = toX(fault.start_s);
    if (fault.end_s !== null) appendBand(fault.start_s, fault.end_s, "outage");
    appendShape(svg, "line", { class: "fault", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom });
    const labelX = Math.max(x - 3, labelEnd);
    appendShape(svg, "text", { class: "fault-label", x: labelX, y: PLOT.top - 5 }, String(index + 1));
    labelEnd = labelX + 7 * String(index + 1).length + 3;
  });

  const legend = appendElement(figure, "div");
  legend.className = "legend";
  const readouts = chart.series.map((series) => {
    const color = COLORS[series.color_index % COLORS.length];
    const segments = series.values.map((value, index) => {
      if (value === null) return "";
      const point = `${toX(start + (index + 0.5) * step).toFixed(1)},${toY(value).toFixed(1)}`;
      return (series.values[index - 1] ?? null) === null ? `M${point}h0.1` : `L${point}`;
    });
    appendShape(svg, "path", {
      d: segments.join(""),
      fill: "none",
      stroke: color,
      "stroke-width": series.is_dashed ? 1 : 1.5,
      "stroke-linecap": "round",
      "stroke-linejoin": "round",
      "stroke-dasharray": series.is_dashed ? "5 4" : "none",
    });
    const entry = appendElement(legend, "span");
    Object.assign(appendElement(entry, "i").style, { borderColor: color, borderTopStyle: series.is_dashed ? "dashed" : "solid" });
    return entry.appendChild(document.createTextNode(series.name));
  });

  const timeReadout = appendElement(legend, "span");
  svg.onpointermove = svg.onpointerleave = (event) => {
    const box = svg.getBoundingClientRect();
    const fraction = (((event.clientX - box.left) / box.width) * PLOT.width - PLOT.left) / (PLOT.right - PLOT.left);
    const index = event.type === "pointermove" ? Math.floor((fraction * (end - start)) / step) : -1;
    timeReadout.textContent = index in chart.series[0].values ? `at ${formatNumber(start + index * step)} s` : "";
    chart.series.forEach((series, position) => {
      const value = series.values[index] ?? null;
      readouts[position].data = value === null ? series.name : `${series.name} ${formatNumber(value)}`;
    });
  };
}

// Returns 1, 2 or 5 times a power of ten, such that at most maxCount steps cover the range.
function findTickStep(range, maxCount) {
  const magnitude = 10 ** Math.floor(Math.log10(range / maxCount));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => range / step <= maxCount + 1e-9);
}

function formatNumber(value) {
  return String(Number(Number(value.toFixed(6)).toPrecision(4)));
}

function getElement(id) {
  return document.getElementById(id);
}

function appendElement(parent, tag, text = "") {
  const element = parent.appendChild(document.createElement(tag));
  element.textContent = text;
  return element;
}

function appendShape(parent, tag, attributes, text = "") {
  const shape = parent.appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}
