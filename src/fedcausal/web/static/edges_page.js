import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createSelect,
  createTable,
  setChildren,
} from "./dom.js";
import { createEdgeLabel, getPairKey } from "./marks.js";

const EDGE_ORDERS = {
  "Weakest first": (a, b) => a.effect - b.effect,
  "Strongest first": (a, b) => b.effect - a.effect,
  "By name": (a, b) => a.source.localeCompare(b.source) || a.target.localeCompare(b.target),
};

function createStabilityBadges(stability) {
  if (!stability) return "";
  const badges = [];
  if (stability.critical_sites.length) badges.push(createBadge("needs a particular site", "paused"));
  if (stability.threshold_verdicts.some(({ verdict }) => verdict !== "dependent")) {
    badges.push(createBadge("lost at stricter thresholds", "paused"));
  }
  return badges.length ? badges : createBadge("stable", "published");
}

export function createEdgesPage(source, select) {
  const body = createElement("div");
  const message = createElement("span", { class: "muted" }, "Assessing stability…");
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter by variable",
    oninput: () => render(),
  });
  const orders = Object.keys(EDGE_ORDERS).map((name) => [name, name]);
  const order = createSelect(orders, null, { onchange: () => render(), "aria-label": "Order" });
  let stabilities = new Map();

  function render() {
    const text = filter.value.trim().toLowerCase();
    const edges = source.view.edges.filter((e) =>
      [e.source, e.target].some((n) => n.toLowerCase().includes(text)),
    );
    const rows = edges
      .sort(EDGE_ORDERS[order.value])
      .map((edge) => [
        createButton(createEdgeLabel(edge), () => select([edge.source, edge.target]), "link"),
        [edge.status, ...edge.flags].map((label) => createBadge(label)),
        edge.effect?.toFixed(3) ?? "",
        edge.given.join(", "),
        String(edge.site_count),
        createStabilityBadges(stabilities.get(getPairKey(edge.source, edge.target))),
      ]);
    setChildren(
      body,
      createTable(["Edge", "Status", "Weakest effect", "Adjusted for", "Sites", "Stability"], rows),
    );
  }

  source.getStability().then(
    (entries) => {
      stabilities = new Map(entries.map((entry) => [getPairKey(entry.test.x, entry.test.y), entry]));
      message.textContent =
        "Stable: the weakest test holds without any one site and under stricter thresholds.";
      render();
    },
    (error) => setChildren(message, createError(error)),
  );
  render();
  return createCard("Edges", createElement("div", { class: "controls" }, filter, order, message), body);
}
