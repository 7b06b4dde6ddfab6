import { createElement, createSvgElement } from "./dom.js";

// The server orders an edge's ends so that an arrowhead, if there is one, is at the target.
export const EDGE_KINDS = {
  directed: { colour: "#4338ca", marks: ["tail", "arrow"], meaning: "A is a cause of B" },
  partial: { colour: "#0f766e", marks: ["circle", "arrow"], meaning: "B is not a cause of A" },
  bidirected: { colour: "#be185d", marks: ["arrow", "arrow"], meaning: "Unmeasured common cause" },
  unoriented: { colour: "#64748b", marks: ["circle", "circle"], meaning: "Direction not determined" },
  unresolved: { colour: "#c2710c", marks: ["circle", "circle"], meaning: "Unresolved: may not exist" },
};

export function getEdgeKind(edge) {
  if (edge.status === "unresolved") return "unresolved";
  if (edge.target_mark !== "arrow") return "unoriented";
  return { tail: "directed", circle: "partial", arrow: "bidirected" }[edge.source_mark];
}

function createMarkShape(mark, x, direction) {
  if (mark === "circle")
    return createSvgElement("circle", { cx: x + 4 * direction, cy: 7, r: 3.3, fill: "#fff" });
  if (mark === "arrow")
    return createSvgElement("path", { d: `M${x} 7l${8 * direction} -4v8z`, stroke: "none" });
  return null;
}

export function createEdgeIcon(kind, [leftMark, rightMark] = EDGE_KINDS[kind].marks) {
  const { colour } = EDGE_KINDS[kind];
  const label = `${leftMark} to ${rightMark}`;
  const [start, end] = [leftMark === "tail" ? 1 : 6, rightMark === "tail" ? 37 : 32];
  return createSvgElement(
    "svg",
    {
      class: "edge-icon",
      viewBox: "0 0 38 14",
      stroke: colour,
      fill: colour,
      role: "img",
      "aria-label": label,
    },
    createSvgElement("path", { d: `M${start} 7H${end}`, "stroke-dasharray": kind === "unresolved" && "3 2" }),
    createMarkShape(leftMark, 1, 1),
    createMarkShape(rightMark, 37, -1),
  );
}

export function createEdgeLabel(edge) {
  const icon = createEdgeIcon(getEdgeKind(edge), [edge.source_mark, edge.target_mark]);
  return createElement("span", { class: "edge-label" }, edge.source, " ", icon, " ", edge.target);
}

export function getPairKey(x, y) {
  return JSON.stringify([x, y].sort());
}
