import {
  createButton,
  createElement,
  createError,
  createParagraph,
  createSelect,
  recoverFocus,
  setChildren,
} from "../common/dom.js";
import { getPairKey } from "../common/marks.js";
import { EdgeFilter } from "./edge_filter.js";
import { GraphCanvas } from "./graph_canvas.js";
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
    this.filter = new EdgeFilter(view.edges, () => this.redraw());
    this.container = createElement("div", { class: "canvas", role: "img", "aria-label": "Causal graph" });
    this.panel = createElement("aside", { class: "panel", "aria-live": "polite", tabindex: -1 });
    // Holds the selected pair's dossier, which is what the browser then prints.
    this.printout = createElement("div", { class: "printout" });
    const stage = createElement(
      "div",
      { class: "stage" },
      this.createToolbar(),
      this.container,
      this.filter.legend,
    );
    this.element = createElement("div", { class: "graph-page" }, stage, this.panel, this.printout);
  }

  createToolbar() {
    const onchange = () => this.redraw();
    this.inputs = ["Find a variable", "…and a second, for any pair"].map((placeholder) =>
      createElement("input", {
        type: "search",
        list: "variable-names",
        dir: "auto",
        placeholder,
        "aria-label": placeholder,
        oninput: (event) =>
          !/^insert(Composition)?Text$/.test(event.inputType) && this.selectTypedNames(false),
        onkeydown: (event) => event.key === "Enter" && !event.isComposing && this.selectTypedNames(true),
      }),
    );
    const defaultScope = this.view.nodes.length > LARGE_NODE_COUNT ? "1" : "0";
    this.scope = createSelect(SCOPES, defaultScope, {
      onchange,
      "aria-label": "What to draw around a variable",
    });
    this.fadeHubs = createElement("input", { type: "checkbox", checked: true, onchange });
    this.fadeHubsLabel = createElement("label", {}, this.fadeHubs, "Fade hub edges");
    const options = [...this.names].map((value) => createElement("option", { value }));
    return createElement(
      "div",
      { class: "toolbar" },
      this.inputs,
      createElement("datalist", { id: "variable-names" }, options),
      this.scope,
      this.fadeHubsLabel,
      createElement(
        "span",
        { class: "zoom" },
        createButton("−", () => this.canvas.zoomBy(1 / 1.4), "button", { "aria-label": "Zoom out" }),
        createButton("+", () => this.canvas.zoomBy(1.4), "button", { "aria-label": "Zoom in" }),
        createButton("Fit", () => this.canvas.fit()),
      ),
    );
  }

  /** With `allowPartial`, text that is part of a name selects the first such name. */
  selectTypedNames(allowPartial) {
    const findName = (text) => {
      if (text === "" || this.names.has(text)) return text;
      const part = text.trim().toLowerCase();
      return allowPartial ? [...this.names].find((name) => name.toLowerCase().includes(part)) : undefined;
    };
    const names = this.inputs.map((input) => findName(input.value));
    const unmatchedInput = this.inputs[names.indexOf(undefined)];
    if (!unmatchedInput) return this.select(names.slice(0, names.findLastIndex(Boolean) + 1));
    if (!allowPartial) return;
    this.selection = [...this.selection];
    this.showPanel(createParagraph(`No variable matches “${unmatchedInput.value}”.`, "error"));
  }

  /** `names` fills the search boxes. Call when the element is in the document: Cytoscape measures it. */
  show(names) {
    this.canvas ??= new GraphCanvas(this.container, this.view, (clicked) => this.selectOnCanvas(clicked));
    this.fadeHubsLabel.hidden = this.canvas.hubs.empty();
    this.inputs.forEach((input, index) => (input.value = names[index] ?? ""));
    const requested = [...new Set(names.slice(0, 2))].filter(Boolean);
    const absentName = requested.find((name) => !this.names.has(name));
    this.selection = absentName ? [] : requested;
    this.element.classList.toggle("has-selection", requested.length > 0);
    const edge = this.selection.length === 2 && this.edges.get(getPairKey(...this.selection));
    if (edge) this.filter.showKind(edge);
    if (!this.isCanvasClick) this.centre = this.findCentre();
    this.isCanvasClick = false;
    this.canvas.cy.resize();
    this.redraw();
    this.showSelection(absentName);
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
      isEdgeShown: (edge) => this.filter.isEdgeShown(edge),
    });
    this.filter.counter.textContent = `Showing ${shownCount} of ${this.view.edges.length} lines`;
  }

  showSelection(absentName) {
    const { selection, view, select } = this;
    if (selection.length === 2) return this.showPair();
    if (selection.length === 1) return this.showPanel(createVariablePanel(view, selection[0], select));
    const notice = absentName && createParagraph(`This graph has no variable “${absentName}”.`, "error");
    return this.showPanel([notice, createOverviewPanel(view, select)]);
  }

  async showPair() {
    const { selection, source, select } = this;
    this.showPanel(createParagraph("Loading the evidence…", "muted"));
    const edge = this.edges.get(getPairKey(...selection));
    const actions = [
      createButton("Print dossier", () => this.printDossier(source, selection)),
      source.downloadDossier && createButton("Download dossier", () => source.downloadDossier(...selection)),
    ];
    const parts = await source.getDossier(...selection).then(
      (dossier) => [createPairPanel(dossier, selection, edge, select, actions, source), dossier],
      (error) => [createError(error)],
    );
    if (this.selection === selection) this.showPanel(...parts);
  }

  /** A fit may have changed the dossier since the pair was selected. */
  async printDossier(source, selection) {
    const isSelected = () => JSON.stringify(this.selection) === JSON.stringify(selection);
    try {
      const dossier = await source.getDossier(...selection);
      if (!isSelected()) return;
      setChildren(this.printout, dossier);
      print();
    } catch (error) {
      if (isSelected()) this.panel.prepend(createError(error));
    }
  }

  showPanel(content, printout = null) {
    const back =
      this.selection.length > 0 && createButton("← Whole graph", () => this.select([]), "link back");
    setChildren(this.panel, back, content).scrollTop = 0;
    setChildren(this.printout, printout);
    recoverFocus(this.panel);
  }

  destroy() {
    this.canvas?.destroy();
  }
}
