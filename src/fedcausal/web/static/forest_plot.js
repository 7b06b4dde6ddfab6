import { createElement, createSvgElement, formatCompactCount } from "./dom.js";

const PLOT = { width: 400, left: 112, right: 300, rowHeight: 16, top: 18, maxLabelLength: 17 };

function listTicks(low, high) {
  const magnitude = 10 ** Math.floor(Math.log10((high - low) / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => (high - low) / size <= 4);
  const first = Math.ceil(low / step);
  const count = Math.floor(high / step) - first + 1;
  return Array.from({ length: count }, (_, index) => Number(((first + index) * step).toPrecision(6)));
}

function createPlotText(x, y, text, className = "") {
  return createSvgElement("text", { x, y: y + 3.5, class: className }, text);
}

function buildIntervalPath(left, right, y) {
  const chevrons = [
    left === PLOT.left && `M${left + 4} ${y - 3}l-4 3 4 3`,
    right === PLOT.right && `M${right - 4} ${y - 3}l4 3 -4 3`,
  ];
  return `M${left} ${y}H${right}${chevrons.filter(Boolean).join("")}`;
}

function createPlotRow(row, y, toX, marker) {
  const { site, effect, effect_lower: lower, effect_upper: upper } = row;
  const label = site.length > PLOT.maxLabelLength ? `${site.slice(0, PLOT.maxLabelLength - 1)}…` : site;
  return createSvgElement(
    "g",
    { class: row.isCombined ? "plot-row combined" : "plot-row" },
    createSvgElement(
      "title",
      {},
      `${site}: ${effect.toFixed(4)} (${lower.toFixed(4)} to ${upper.toFixed(4)})`,
    ),
    createSvgElement("rect", { class: "stripe", x: 0, y: y - 8, width: PLOT.width, height: PLOT.rowHeight }),
    createPlotText(2, y, label),
    createSvgElement("path", { class: "interval", d: buildIntervalPath(toX(lower), toX(upper), y) }),
    marker,
    createPlotText(350, y, effect.toFixed(3), "end"),
    createPlotText(398, y, formatCompactCount(row.record_count), "end muted"),
  );
}

/** Each site's effect with its 95% interval, then the combined test. */
export function createForestPlot({ site_effects: sites, summary }, minEffect) {
  // The combined effect is a magnitude. It is drawn on the side where most of the records are.
  const isNegative = sites.reduce((sum, site) => sum + site.effect * site.record_count, 0) < 0;
  const combined = { ...summary, site: "Combined", isCombined: true };
  if (isNegative) {
    Object.assign(combined, {
      effect: -summary.effect,
      effect_lower: -summary.effect_upper,
      effect_upper: -summary.effect_lower,
    });
  }
  const rows = [...sites, combined];
  // The axis covers every estimate and the typical intervals. A much wider one is cut, and ends in a chevron.
  const getWidth = (row) => row.effect_upper - row.effect_lower;
  const maxWidth = 4 * rows.map(getWidth).sort((a, b) => a - b)[Math.floor(rows.length / 2)];
  const listValues = (row) =>
    getWidth(row) <= maxWidth ? [row.effect_lower, row.effect_upper] : [row.effect];
  const values = [-minEffect, minEffect, ...rows.flatMap(listValues)];
  const margin = 0.06 * (Math.max(...values) - Math.min(...values)) || 0.01;
  const [low, high] = [Math.min(...values) - margin, Math.max(...values) + margin];
  const toX = (value) =>
    PLOT.left + (PLOT.right - PLOT.left) * Math.min(1, Math.max(0, (value - low) / (high - low)));
  const getY = (index) => PLOT.top + (index + 0.5) * PLOT.rowHeight + (index === sites.length ? 4 : 0);
  const bottom = getY(sites.length) + 11;
  const maxCount = Math.max(...sites.map((site) => site.record_count), 1);
  const createMarker = (row, y) => {
    const x = toX(row.effect);
    if (row.isCombined)
      return createSvgElement("path", { class: "marker", d: `M${x - 7} ${y}l7 -6 7 6 -7 6z` });
    const size = 3.5 + 5 * Math.sqrt(Math.max(0, row.record_count) / maxCount);
    return createSvgElement("rect", {
      class: "marker",
      x: x - size / 2,
      y: y - size / 2,
      width: size,
      height: size,
    });
  };
  const band = {
    x: toX(-minEffect),
    y: PLOT.top,
    width: toX(minEffect) - toX(-minEffect),
    height: bottom - PLOT.top,
  };
  const plot = createSvgElement(
    "svg",
    {
      class: "forest-plot",
      viewBox: `0 0 ${PLOT.width} ${bottom + 18}`,
      role: "img",
      "aria-label": "Effect by site",
    },
    createPlotText(2, 6, "Site", "muted"),
    createPlotText(350, 6, "Effect", "end muted"),
    createPlotText(398, 6, "Records", "end muted"),
    createSvgElement("rect", { class: "band", ...band }),
    createSvgElement("path", {
      class: "axis",
      d: `M${toX(0)} ${PLOT.top}V${bottom}M${PLOT.left} ${bottom}H${PLOT.right}`,
    }),
    listTicks(low, high).map((tick) => createPlotText(toX(tick), bottom + 9, String(tick), "middle muted")),
    rows.map((row, index) => createPlotRow(row, getY(index), toX, createMarker(row, getY(index)))),
  );
  const caption =
    "Partial correlation by site, with 95% intervals. The combined interval also allows for the number of " +
    "pairs and for imperfect adjustment. Yellow: below the minimum effect.";
  return createElement("figure", {}, plot, createElement("figcaption", {}, caption));
}
