import {
  createButton,
  createCard,
  createElement,
  createError,
  createNameList,
  createParagraph,
  createSelect,
  createTable,
  recoverFocus,
  setChildren,
  updateChildren,
} from "../common/dom.js";
import { formatQuantity, formatShare } from "../common/format.js";
import {
  createEdgeLabel,
  createStatusBadges,
  createSupportBar,
  describeLeaning,
  getPairKey,
} from "../common/marks.js";
import { createStabilityBadges, loadStabilities } from "./stability.js";

const MAX_LISTED_GIVEN_COUNT = 3;
const STATUS_FILTERS = [
  ["", "Every status"],
  ["adjacent", "Adjacent"],
  ["unresolved", "Unresolved"],
];
const EDGE_ORDERS = {
  "Most support first": (a, b) => b.support - a.support || b.effect - a.effect,
  "Least support first": (a, b) => a.support - b.support || a.effect - b.effect,
  // Nearly all unresolved pairs are weaker than any adjacent one, so they come last.
  "Weakest first": (a, b) => a.status.localeCompare(b.status) || a.effect - b.effect,
  "Strongest first": (a, b) => b.effect - a.effect,
  "By name": (a, b) => a.source.localeCompare(b.source) || a.target.localeCompare(b.target),
};

function describeEnd(mark, leaning) {
  return leaning ? `${mark}, ${describeLeaning(mark, leaning)} ${formatShare(leaning.support)}` : mark;
}

function createEndsCell(edge) {
  const ends = [
    ["Left", edge.source_mark, edge.source_leaning],
    ["Right", edge.target_mark, edge.target_leaning],
  ];
  return ends.map(([side, ...end]) =>
    createElement("div", { class: "end" }, `${side}: ${describeEnd(...end)}`),
  );
}

function createGivenCell({ given }) {
  if (given.length <= MAX_LISTED_GIVEN_COUNT) return createNameList(given);
  return createElement("span", { title: given.join(", ") }, formatQuantity(given.length, "variable"));
}

/** One instance lasts as long as its graph is shown, so it keeps its filter and its order. */
export class EdgesPage {
  constructor(source, select) {
    Object.assign(this, { source, select, stabilities: null, isRendered: false, openedButton: null });
    this.hasSupport = source.view.edges.some((edge) => edge.support !== null);
    this.body = createElement("div");
    this.message = createElement("div");
    const label = "Filter by variable";
    const oninput = () => this.render();
    this.filter = createElement("input", {
      type: "search",
      placeholder: label,
      "aria-label": label,
      oninput,
    });
    const orders = Object.keys(EDGE_ORDERS).filter((name) => this.hasSupport || !name.includes("support"));
    const options = orders.map((name) => [name, name]);
    this.order = createSelect(options, null, { oninput, "aria-label": "Order" });
    this.status = createSelect(STATUS_FILTERS, "", { oninput, "aria-label": "Filter by status" });
    const definitions = [
      "Strength: the partial correlation in the weakest test, without a sign; open an edge for its signed effect.",
      "Stable: a search without any one site finds the edge too, and its tests hold under stricter thresholds.",
      this.hasSupport && "Support: the share of replicates, in which each test moves by its own error, that agree.",
    ];
    this.element = createCard(
      "Edges",
      createParagraph(definitions.filter(Boolean).join(" "), "muted"),
      createElement("div", { class: "controls" }, this.filter, this.status, this.order, this.message),
      this.body,
    );
  }

  show() {
    if (!this.isRendered) this.render();
    if (!this.stabilities) this.loadStabilities();
    return this.element;
  }

  restoreFocus() {
    if (this.openedButton) recoverFocus(this.openedButton);
  }

  async loadStabilities() {
    setChildren(this.message, createParagraph("Repeating the search without each site…", "muted"));
    try {
      this.stabilities = await loadStabilities(this.source);
      setChildren(this.message);
      this.render();
    } catch (error) {
      setChildren(this.message, createError(error));
    }
  }

  createOpenButton(edge) {
    const onclick = ({ currentTarget }) => {
      this.openedButton = currentTarget;
      this.select([edge.source, edge.target]);
    };
    return createButton(createEdgeLabel(edge), onclick, "link", {
      "data-key": getPairKey(edge.source, edge.target),
    });
  }

  render() {
    const text = this.filter.value.trim().toLowerCase();
    const edges = this.source.view.edges
      .filter((edge) => [edge.source, edge.target].some((name) => name.toLowerCase().includes(text)))
      .filter((edge) => !this.status.value || edge.status === this.status.value)
      .sort(EDGE_ORDERS[this.order.value]);
    const columns = {
      Edge: (edge) => this.createOpenButton(edge),
      Status: (edge) => createStatusBadges(edge.status, edge),
      ...(this.hasSupport && { Support: (edge) => createSupportBar(edge.support), Marks: createEndsCell }),
      Strength: (edge) => edge.effect?.toFixed(3),
      "Adjusted for": createGivenCell,
      "Sites in test": (edge) => String(edge.site_count),
      Stability: (edge) => createStabilityBadges(this.stabilities?.get(getPairKey(edge.source, edge.target))),
    };
    const rows = edges.map((edge) => Object.values(columns).map((createCell) => createCell(edge)));
    const table = createTable(Object.keys(columns), rows);
    updateChildren(this.body, rows.length ? table : createParagraph("No edge matches.", "muted"));
    this.isRendered = true;
  }
}
