// The panel shows the evidence of a pair's dossier, which web/dossier.py renders.
import { createButton, createElement, createName, createSection } from "../common/dom.js";
import { createEdgeLabel, createStatusBadges, createSupportBar } from "../common/marks.js";

function copyEvidence(dossier, select) {
  const evidence = dossier.querySelector(".evidence").cloneNode(true);
  for (const details of evidence.querySelectorAll("[data-collapsed]")) details.open = false;
  for (const label of evidence.querySelectorAll("[data-pair]")) {
    label.replaceWith(
      createButton([...label.childNodes], () => select(JSON.parse(label.dataset.pair)), "link"),
    );
  }
  return evidence;
}

/** `edge` is undefined for a pair without one. `actions` are the buttons for the dossier. */
export function createPairPanel(dossier, names, edge, select, actions) {
  const support = createSupportBar(edge?.support);
  const links = names.map((name) => createButton(createName(name), () => select([name])));
  return [
    createElement("h2", {}, edge ? createEdgeLabel(edge) : dossier.querySelector("h1").textContent),
    createElement(
      "div",
      { class: "badges" },
      createStatusBadges(dossier.dataset.status, edge),
      support && createElement("span", { class: "muted edge-support" }, "Support ", support),
    ),
    createElement("div", { class: "badges actions" }, actions),
    copyEvidence(dossier, select),
    createSection("Neighbourhoods", createElement("div", { class: "badges" }, links)),
  ];
}
