import { createDetails, createElement } from "../common/dom.js";
import { createEdgeIcon, EDGE_KINDS, getEdgeKind } from "../common/marks.js";

// The legend lists these kinds only if the graph has them.
const RARE_KINDS = ["ancestral", "undirected"];
const GRADES = ["probable", "possible", "doubtful"];

/** The controls that hide edges. The legend filters by kind and by grade, and starts without unresolved pairs. */
export class EdgeFilter {
  constructor(edges, onchange) {
    this.onchange = onchange;
    this.checkboxes = new Map();
    const createMinimum = (max, step) =>
      createElement("input", { type: "number", min: 0, max, step, value: 0, oninput: onchange });
    this.minEffect = createMinimum(1, 0.01);
    this.minSupport = createMinimum(100, 5);
    this.minimums = [
      createElement("label", {}, "Strength ≥", this.minEffect),
      edges.some((edge) => edge.support !== null) &&
        createElement("label", {}, "Support ≥", this.minSupport, "%"),
    ];
    this.counter = createElement("span", { class: "counter" });
    this.legend = this.createLegend(edges);
  }

  createCheckbox(key, ...label) {
    this.checkboxes.set(
      key,
      createElement("input", { type: "checkbox", checked: key !== "unresolved", onchange: this.onchange }),
    );
    return createElement("label", {}, this.checkboxes.get(key), label);
  }

  createLegend(edges) {
    const presentKinds = new Set(edges.map(getEdgeKind));
    const kinds = Object.entries(EDGE_KINDS)
      .filter(([kind]) => presentKinds.has(kind) || !RARE_KINDS.includes(kind))
      .map(([kind, { meaning }]) =>
        this.createCheckbox(kind, "A", createEdgeIcon(kind), "B", createElement("span", {}, meaning)),
      );
    const grades =
      edges.some((edge) => edge.grade) &&
      createElement(
        "div",
        { class: "grades" },
        GRADES.map((grade) => this.createCheckbox(grade, grade)),
      );
    const isOpen = matchMedia("(min-width: 901px)").matches;
    return createDetails(
      ["Legend and filters", this.counter],
      isOpen,
      createElement(
        "div",
        { class: "legend" },
        kinds,
        grades,
        createElement("div", { class: "minimums" }, this.minimums),
      ),
    );
  }

  showKind(edge) {
    this.checkboxes.get(getEdgeKind(edge)).checked = true;
  }

  isEdgeShown(edge) {
    return (
      [getEdgeKind(edge), edge.grade].every((key) => this.checkboxes.get(key)?.checked ?? true) &&
      (edge.effect ?? 1) >= Number(this.minEffect.value) &&
      (edge.support ?? 1) >= Number(this.minSupport.value) / 100
    );
  }
}
