// SVG charts with one column per label.

const MARGIN = { left: 48, right: 6, top: 8, bottom: 20 };
const CHART_HEIGHT = 150;
const MIN_LABEL_WIDTH = 64;
const MIN_LABEL_HEIGHT = 14;

function appendShape(parent, tag, attributes, text) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  if (text !== undefined) shape.textContent = text;
  return parent.appendChild(shape);
}

function appendRowLabel(svg, y, text) {
  const attributes = { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end", class: "muted" };
  appendShape(svg, "text", attributes, text);
}

function drawColumnAxis(svg, labels, plotHeight) {
  svg.replaceChildren();
  svg.setAttribute("height", MARGIN.top + plotHeight + MARGIN.bottom);
  const right = svg.clientWidth - MARGIN.right;
  const columnWidth = (right - MARGIN.left) / labels.length;
  const getX = (column) => MARGIN.left + column * columnWidth;
  const labelStep = roundUpStep(MIN_LABEL_WIDTH / columnWidth);
  labels.forEach((label, column) => {
    if (label % labelStep !== 0) return;
    const position = { x: getX(column + 0.5), y: MARGIN.top + plotHeight + 16 };
    appendShape(svg, "text", { ...position, "text-anchor": "middle", class: "muted" }, label);
  });
  return { getX, columnWidth, right };
}

// Returns the smallest of 1, 2, 5, 10, 20, 50, ... that is at least minStep.
function roundUpStep(minStep) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(minStep, 1)));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step >= minStep);
}

function drawAxes(svg, labels, maxValue) {
  const columnAxis = drawColumnAxis(svg, labels, CHART_HEIGHT);
  const step = roundUpStep(maxValue / 4);
  const topValue = step * (Math.floor(maxValue / step) + 1);
  const getY = (value) => MARGIN.top + CHART_HEIGHT * (1 - value / topValue);
  for (let value = 0; value <= topValue; value += step) {
    const y = getY(value);
    appendShape(svg, "line", { x1: MARGIN.left, x2: columnAxis.right, y1: y, y2: y });
    appendRowLabel(svg, y, value.toLocaleString("en"));
  }
  return { ...columnAxis, getY };
}

// Draws the median and the maximum of each column's samples, ignoring null samples. An infinite
// sample has missed `threshold`: it counts as the highest value, and its column is marked. A line
// has a gap where its quantile is infinite or has no samples.
export function drawDistribution(svg, labels, samplesByColumn, threshold) {
  const maxValue = Math.max(threshold?.value ?? 0, ...samplesByColumn.flat().filter(Number.isFinite));
  const columns = samplesByColumn.map((samples) => Float64Array.from(samples.filter((sample) => sample !== null)).sort());
  const { getX, getY, columnWidth, right } = drawAxes(svg, labels, maxValue);
  columns.forEach((samples, column) => {
    const omittedCount = samples.filter((sample) => sample === Infinity).length;
    if (!omittedCount) return;
    const bounds = { x: getX(column), y: MARGIN.top, width: columnWidth, height: CHART_HEIGHT };
    const mark = appendShape(svg, "rect", { ...bounds, class: "error", "fill-opacity": 0.2 });
    appendShape(mark, "title", {}, `Height ${labels[column]}: ${omittedCount} omitted`);
  });
  for (const [className, quantile] of [["secondary", 1], ["primary", 0.5]]) {
    const segments = [[]];
    columns.forEach((samples, column) => {
      // An omitted chunk has its own mark, and must not hide the slowest of the others.
      const value = quantile === 1 ? samples.findLast(Number.isFinite) : samples[Math.floor((samples.length - 1) * quantile)];
      if (Number.isFinite(value)) segments.at(-1).push(`${getX(column + 0.5)},${getY(value)}`);
      else segments.push([]);
    });
    for (const points of segments.filter((segment) => segment.length)) {
      // The repeated point makes a segment of one column visible.
      appendShape(svg, "polyline", { points: [points[0], ...points].join(" "), class: className });
    }
  }
  if (threshold) {
    const y = getY(threshold.value);
    appendShape(svg, "line", { x1: MARGIN.left, x2: right, y1: y, y2: y, class: "error" });
    const attributes = { x: right, y: y - 5, "text-anchor": "end", class: "error" };
    appendShape(svg, "text", attributes, threshold.label);
  }
}

export function drawBars(svg, labels, values) {
  const { getX, getY, columnWidth } = drawAxes(svg, labels, Math.max(...values));
  values.forEach((value, column) => {
    const size = { width: columnWidth * 0.8, height: getY(0) - getY(value) };
    const attributes = { x: getX(column + 0.1), y: getY(value), ...size, class: "primary" };
    appendShape(appendShape(svg, "rect", attributes), "title", {}, `${labels[column]}: ${value}`);
  });
}

export function drawChunkGrid(svg, heights, blocks) {
  const shardCount = blocks[0].transaction_counts.length;
  const rowHeight = Math.min(20, Math.max(3, Math.floor(384 / shardCount)));
  const { getX, columnWidth } = drawColumnAxis(svg, heights, rowHeight * shardCount);
  const getY = (shard) => MARGIN.top + shard * rowHeight;
  for (let shard = 0; shard < shardCount; shard += roundUpStep(MIN_LABEL_HEIGHT / rowHeight)) {
    appendRowLabel(svg, getY(shard + 0.5), shard);
  }
  const maxCount = Math.max(1, ...blocks.map((block) => Math.max(...block.transaction_counts)));
  blocks.forEach((block, column) => {
    block.transaction_counts.forEach((count, shard) => {
      const [isOmitted, delayBlocks] = [count === null, block.delay_blocks[shard]];
      const cell = appendShape(svg, "rect", {
        x: getX(column),
        y: getY(shard),
        width: columnWidth - 1,
        height: rowHeight - 1,
        class: isOmitted ? "error" : delayBlocks ? "secondary" : "primary",
        "fill-opacity": isOmitted || delayBlocks ? 1 : 0.25 + (0.75 * count) / maxCount,
      });
      const description = isOmitted
        ? "omitted"
        : `${count} transactions, witness of ${block.witness_bytes[shard]} bytes` +
          (delayBlocks ? `, executed at height ${block.height - delayBlocks}` : "") +
          (block.certified_after_ms[shard] ? `, certified after ${block.certified_after_ms[shard]} ms` : "");
      appendShape(cell, "title", {}, `Shard ${shard}, height ${block.height}: ${description}`);
    });
  });
}
