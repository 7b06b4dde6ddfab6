import { EDGE_KINDS, getEdgeKind } from "../common/marks.js";
import { computeColumnBend, layOutNeighbourhood } from "./neighbourhood.js";

const FONT_SIZE = 13;
const NODE_HEIGHT = 26;
const LABEL_PADDING = 3;
const FIT_PADDING = 24;
const MAX_FIT_ZOOM = 1.2;
// A neighbourhood that does not fit with labels of this size is cut off, and the reader pans.
const MIN_NEIGHBOURHOOD_FONT_SIZE = 9;
const ARROW_SHAPES = { tail: "none", arrow: "triangle", circle: "circle" };

function buildCanvasStyle() {
  const markStyle = (end) => ({
    [`${end}-arrow-shape`]: (edge) => ARROW_SHAPES[edge.data("edge")[`${end}_mark`]],
    [`${end}-arrow-fill`]: (edge) => (edge.data("edge")[`${end}_mark`] === "circle" ? "hollow" : "filled"),
    [`${end}-arrow-color`]: "data(colour)",
    [`${end}-arrow-width`]: 1.4,
    [`${end}-distance-from-node`]: 2,
  });
  const rules = {
    node: {
      label: "data(label)",
      shape: "round-rectangle",
      width: (node) => node.data("width") * node.data("scale"),
      height: (node) => NODE_HEIGHT * node.data("scale"),
      "font-size": (node) => FONT_SIZE * node.data("scale"),
      "font-family": "system-ui, sans-serif",
      // The server estimates a box's width without the reader's fonts.
      "text-wrap": "ellipsis",
      "text-max-width": (node) => (node.data("width") - 2 * LABEL_PADDING) * node.data("scale"),
      "text-valign": "center",
      color: "#0f172a",
      "background-color": "#fff",
      "border-color": "#b6c0d2",
      "border-width": 1,
      "overlay-opacity": 0,
    },
    "node[!tested_pair_count]": { "border-style": "dashed", "background-opacity": 0, color: "#64748b" },
    "node.hub": { "background-color": "#e0e7ff", "border-color": "#818cf8", "z-index": 2 },
    edge: {
      "curve-style": "straight",
      width: 1.6,
      "z-index": 1,
      "line-color": "data(colour)",
      "arrow-scale": 1.15,
      "overlay-opacity": 0,
      ...markStyle("source"),
      ...markStyle("target"),
    },
    "edge[?bend]": {
      "curve-style": "unbundled-bezier",
      "edge-distances": "node-position",
      "control-point-distances": "data(bend)",
    },
    "edge[kind = 'unresolved']": { "line-style": "dashed" },
    "edge[grade = 'possible']": { opacity: 0.7, width: 1.3 },
    "edge[grade = 'doubtful']": { "line-dash-pattern": [3, 5], opacity: 0.3, width: 1.1 },
    "edge.faint": { opacity: 0.13, "z-index": 0 },
    "node.dimmed": { "text-opacity": 0.55, "border-opacity": 0.6 },
    "edge.dimmed": { opacity: 0.28 },
    "edge[grade = 'doubtful'].dimmed": { opacity: 0.1 },
    "edge.faint.dimmed": { opacity: 0.05 },
    "node.hovered": { "border-color": "#4338ca", "border-width": 2, "text-opacity": 1, "z-index": 3 },
    "edge.hovered": { opacity: 1, width: 2.4 },
    "node.chosen": { "background-color": "#3730a3", "border-color": "#3730a3", color: "#fff", "z-index": 4 },
    "edge.chosen": {
      opacity: 1,
      width: 3,
      "underlay-color": "#fde68a",
      "underlay-opacity": 0.7,
      "underlay-padding": 7,
    },
    ".hidden": { display: "none" },
  };
  return Object.entries(rules).map(([selector, style]) => ({ selector, style }));
}

/** The drawing. Elements have index ids, so that no variable name is ever parsed as a selector. */
export class GraphCanvas {
  constructor(container, view, onSelect) {
    this.ids = new Map(view.nodes.map((node, index) => [node.name, `n${index}`]));
    const nodes = view.nodes.map((node) => ({
      data: { ...node, id: this.ids.get(node.name), scale: 1 },
      position: { x: node.x, y: node.y },
    }));
    const edges = view.edges.map((edge, index) => {
      const kind = getEdgeKind(edge);
      const ends = { source: this.ids.get(edge.source), target: this.ids.get(edge.target) };
      const { colour } = EDGE_KINDS[kind];
      return { data: { id: `e${index}`, ...ends, edge, kind, colour, grade: edge.grade } };
    });
    this.cy = cytoscape({
      container,
      elements: [...nodes, ...edges],
      style: buildCanvasStyle(),
      layout: { name: "preset", fit: false },
      autounselectify: true,
      boxSelectionEnabled: false,
      pixelRatio: Math.max(2, devicePixelRatio),
      minZoom: 0.05,
      maxZoom: 3,
    });
    // On real data, unresolved pairs would make most variables hubs.
    this.hubs = this.cy
      .nodes()
      .filter((node) => node.connectedEdges("[kind != 'unresolved']").length >= view.hub_degree)
      .addClass("hub");
    this.layoutKey = null;
    this.listenToPointer(container, onSelect);
    this.cy.on("zoom", () => this.scaleHubs());
    // The canvas shrinks when a narrow window makes room for the panel.
    this.sizeKey = null;
    this.resizeObserver = new ResizeObserver(() => this.fitIfResized());
    this.resizeObserver.observe(container);
  }

  listenToPointer(container, onSelect) {
    this.cy.on("tap", ({ target }) => {
      if (target === this.cy) return;
      onSelect(
        target.isNode() ? [target.data("name")] : target.connectedNodes().map((node) => node.data("name")),
      );
    });
    this.cy.on("mouseover", "node, edge", ({ target }) => {
      (target.isNode() ? target.closedNeighborhood() : target).addClass("hovered");
      container.title = target.data("name") ?? "";
      container.classList.add("pointing");
    });
    this.cy.on("mouseout", "node, edge", () => {
      this.cy.elements(".hovered").removeClass("hovered");
      container.title = "";
      container.classList.remove("pointing");
    });
  }

  /** Hubs keep a readable size when the view is zoomed out, as landmarks. */
  scaleHubs() {
    const scale = this.layoutKey ? 1 : Math.min(3, Math.max(1, Math.round(3.4 / this.cy.zoom()) / 4));
    if (this.hubs.nonempty() && this.hubs.data("scale") !== scale) this.hubs.data("scale", scale);
  }

  getNode(name) {
    return this.cy.getElementById(this.ids.get(name));
  }

  /** Draw the whole graph, or the neighbourhood of `centre`. Return the number of edges shown. */
  update({ selection, centre, stepCount, isEdgeShown, fadeHubs }) {
    const edges = this.cy.edges().filter((edge) => isEdgeShown(edge.data("edge")));
    const positions =
      centre === null ? null : layOutNeighbourhood(this.getNode(centre), edges, stepCount, fadeHubs);
    const nodes = this.cy.nodes().filter((node) => !positions || positions.has(node.id()));
    const shownEdges = edges.intersection(nodes.edgesWith(nodes));
    const chosen = this.cy.collection(selection.map((name) => this.getNode(name)));
    const layoutKey = positions ? JSON.stringify([...positions]) : "";
    this.cy.batch(() => {
      this.cy.elements().removeClass("faint dimmed chosen hovered").addClass("hidden");
      nodes.union(shownEdges).removeClass("hidden");
      for (const edge of shownEdges) {
        const ends = [edge.source(), edge.target()].map((node) => positions?.get(node.id()));
        edge.data("bend", positions ? computeColumnBend(...ends) : edge.data("edge").bend);
      }
      if (fadeHubs) this.hubs.connectedEdges().addClass("faint");
      if (positions && stepCount === 1) shownEdges.addClass("faint");
      if (positions) this.getNode(centre).connectedEdges().removeClass("faint");
      chosen.union(chosen.edgesWith(chosen)).addClass("chosen");
      if (!positions && chosen.nonempty()) this.dimOutside(chosen);
      if (layoutKey !== this.layoutKey) {
        nodes.positions((node) => positions?.get(node.id()) ?? { x: node.data("x"), y: node.data("y") });
      }
    });
    if (layoutKey !== this.layoutKey) {
      this.layoutKey = layoutKey;
      this.fit();
    }
    return shownEdges.length;
  }

  dimOutside(chosen) {
    const isContext = (node) => chosen.length === 1 || !node.hasClass("hub");
    const context = chosen.filter(isContext).closedNeighborhood().union(chosen);
    this.cy.elements().difference(context).addClass("dimmed");
    context.removeClass("faint");
  }

  /** A canvas that has left the document has no size, and keeps its zoom for its return. */
  fitIfResized() {
    const { clientWidth, clientHeight } = this.cy.container();
    const sizeKey = `${clientWidth}x${clientHeight}`;
    if (clientWidth === 0 || sizeKey === this.sizeKey) return;
    this.sizeKey = sizeKey;
    this.fit();
  }

  fit() {
    const elements = this.cy.nodes().not(".hidden");
    this.cy.resize();
    this.cy.fit(elements, FIT_PADDING);
    if (this.cy.zoom() > MAX_FIT_ZOOM) this.cy.zoom(MAX_FIT_ZOOM).center(elements);
    const minZoom = MIN_NEIGHBOURHOOD_FONT_SIZE / FONT_SIZE;
    if (this.layoutKey && this.cy.zoom() < minZoom) this.cy.zoom(minZoom).center(this.cy.nodes(".chosen"));
  }

  zoomBy(factor) {
    const renderedPosition = { x: this.cy.width() / 2, y: this.cy.height() / 2 };
    this.cy.zoom({ level: this.cy.zoom() * factor, renderedPosition });
  }

  destroy() {
    this.resizeObserver.disconnect();
    this.cy.destroy();
  }
}
