import {
  createButton,
  createElement,
  createError,
  createParagraph,
  createSelect,
  setChildren,
} from "./dom.js";
import { GraphCanvas } from "./graph_canvas.js";
import { createEdgeIcon, EDGE_KINDS, getEdgeKind, getPairKey } from "./marks.js";
import { createPairPanel } from "./pair_panel.js";
import { createOverviewPanel, createVariablePanel } from "./summary_panels.js";

// A smaller graph is readable as a whole, so it is not cut to a neighbourhood by default.
const LARGE_NODE_COUNT = 50;
const SCOPES = [
  ["0", "Whole graph"],
  ["1", "Neighbours"],
  ["2", "Within two steps"],
];

/** The canvas, its controls and the evidence panel. A selection is zero, one or two variable names. */
export class GraphPage {
  constructor(source, select) {
    const { view } = source;
    Object.assign(this, { source, view, select, selection: [], centre: null, canvas: null });
    this.names = new Set(view.nodes.map((node) => node.name));
    this.edges = new Map(view.edges.map((edge) => [getPairKey(edge.source, edge.target), edge]));
    this.container = createElement("div", { class: "canvas", role: "img", "aria-label": "Causal graph" });
    this.panel = createElement("aside", { class: "panel", "aria-live": "polite" });
    this.counter = createElement("span", { class: "muted counter" });
    const stage = createElement(
      "div",
      { class: "stage" },
      this.createToolbar(),
      this.container,
      this.createLegend(),
    );
    this.element = createElement("div", { class: "graph-page" }, stage, this.panel);
  }

  createToolbar() {
    const onchange = () => this.redraw();
    this.inputs = ["Find a variable", "…and a second, for any pair"].map((placeholder) =>
      createElement("input", {
        type: "search",
        list: "variable-names",
        placeholder,
        "aria-label": placeholder,
        oninput: (event) => !event.inputType?.startsWith("insertText") && this.selectTypedNames(false),
        onkeydown: (event) => event.key === "Enter" && this.selectTypedNames(true),
      }),
    );
    const defaultScope = this.view.nodes.length > LARGE_NODE_COUNT ? "1" : "0";
    this.scope = createSelect(SCOPES, defaultScope, {
      onchange,
      "aria-label": "What to draw around a variable",
    });
    this.minEffect = createElement("input", {
      type: "number",
      min: 0,
      max: 1,
      step: 0.01,
      value: 0,
      oninput: onchange,
    });
    this.fadeHubs = createElement("input", { type: "checkbox", checked: true, onchange });
    this.fadeHubsLabel = createElement("label", {}, this.fadeHubs, "Fade hub edges");
    return createElement(
      "div",
      { class: "toolbar" },
      this.inputs,
      createElement(
        "datalist",
        { id: "variable-names" },
        [...this.names].map((value) => createElement("option", { value })),
      ),
      this.scope,
      createElement("label", {}, "Effect ≥", this.minEffect),
      this.fadeHubsLabel,
      createElement(
        "span",
        { class: "zoom" },
        createButton("−", () => this.canvas.zoomBy(1 / 1.4)),
        createButton("+", () => this.canvas.zoomBy(1.4)),
        createButton("Fit", () => this.canvas.fit()),
      ),
    );
  }

  /** The legend is also the filter by kind of edge. */
  createLegend() {
    this.kindInputs = {};
    const entries = Object.entries(EDGE_KINDS).map(([kind, { meaning }]) => {
      const input = createElement("input", {
        type: "checkbox",
        checked: true,
        onchange: () => this.redraw(),
      });
      this.kindInputs[kind] = input;
      return createElement(
        "label",
        {},
        input,
        "A",
        createEdgeIcon(kind),
        "B",
        createElement("span", {}, meaning),
      );
    });
    return createElement("div", { class: "legend" }, entries, this.counter);
  }

  /** With `allowPartial`, text that is part of a name selects the first such name. */
  selectTypedNames(allowPartial) {
    const findName = (text) =>
      this.names.has(text)
        ? text
        : allowPartial &&
          [...this.names].find((name) => name.toLowerCase().includes(text.trim().toLowerCase()));
    const texts = this.inputs.map((input) => input.value).filter(Boolean);
    const names = texts.map(findName);
    if (names.every(Boolean)) this.select([...new Set(names)]);
    else if (allowPartial)
      this.showPanel(createParagraph(`No variable matches “${texts[names.indexOf(undefined)]}”.`, "error"));
  }

  /** Call when the element is in the document, because Cytoscape measures it. */
  show(selection) {
    this.canvas ??= new GraphCanvas(this.container, this.view, (names) => this.selectOnCanvas(names));
    this.fadeHubsLabel.hidden = this.canvas.hubs.empty();
    this.selection = [...new Set(selection)].filter((name) => this.names.has(name)).slice(0, 2);
    this.inputs.forEach((input, index) => (input.value = this.selection[index] ?? ""));
    if (!this.isCanvasClick) this.centre = this.findCentre();
    this.isCanvasClick = false;
    this.canvas.cy.resize();
    this.redraw();
    this.showSelection();
  }

  /** A click on an edge does not move the drawing. */
  selectOnCanvas(names) {
    this.isCanvasClick = names.length === 2;
    this.select(names);
  }

  findCentre() {
    const [first = null, second] = this.selection;
    if (second === undefined) return first;
    if (!this.edges.has(getPairKey(first, second))) return null;
    if (this.selection.includes(this.centre)) return this.centre;
    const getDegree = (name) => this.canvas.getNode(name).degree();
    return getDegree(first) <= getDegree(second) ? first : second;
  }

  redraw() {
    const stepCount = Number(this.scope.value);
    const shownCount = this.canvas.update({
      selection: this.selection,
      centre: stepCount ? this.centre : null,
      stepCount,
      fadeHubs: this.fadeHubs.checked,
      isEdgeShown: (edge) =>
        this.kindInputs[getEdgeKind(edge)].checked && (edge.effect ?? 1) >= Number(this.minEffect.value),
    });
    this.counter.textContent = `Showing ${shownCount} of ${this.view.edges.length} lines`;
  }

  async showSelection() {
    const { selection, view, select } = this;
    if (selection.length === 0) return this.showPanel(createOverviewPanel(view, select));
    if (selection.length === 1) return this.showPanel(createVariablePanel(view, selection[0], select));
    this.showPanel(createParagraph("Loading the evidence…", "muted"));
    const edge = this.edges.get(getPairKey(...selection));
    const content = await this.source
      .explainPair(...selection)
      .then(
        (explanation) => createPairPanel(explanation, edge, view.settings.thresholds.min_effect, select),
        createError,
      );
    if (this.selection === selection) this.showPanel(content);
  }

  showPanel(content) {
    const back =
      this.selection.length > 0 && createButton("← Whole graph", () => this.select([]), "link back");
    setChildren(this.panel, back, content).scrollTop = 0;
  }

  destroy() {
    this.canvas?.destroy();
  }
}
