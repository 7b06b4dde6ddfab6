// The panel shows the evidence of a pair's dossier, which web/dossier.py renders.
import {
  createButton,
  createElement,
  createError,
  createName,
  createSection,
  setChildren,
} from "../common/dom.js";
import { createEdgeLabel, createStatusBadges, createSupportBar, getPairKey } from "../common/marks.js";
import { createStabilityBadges, hasRequestedStabilities, loadStabilities } from "./stability.js";

/** The dossier's section covers only the edge's own tests. A cluster's complete verdict replaces it. */
function addStabilityVerdict(section, source, names) {
  const verdict = createElement("div");
  const showVerdict = async () => {
    setChildren(verdict, "Repeating the search without each site…");
    try {
      const stability = (await loadStabilities(source)).get(getPairKey(...names));
      setChildren(verdict, createStabilityBadges(stability));
      if (stability?.is_complete) setChildren(section, section.firstChild, verdict);
    } catch (error) {
      setChildren(verdict, createError(error));
    }
  };
  section.append(verdict);
  if (hasRequestedStabilities(source)) showVerdict();
  else setChildren(verdict, createButton("Repeat the search without each site", showVerdict));
}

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
export function createPairPanel(dossier, names, edge, select, actions, source) {
  const evidence = copyEvidence(dossier, select);
  const stabilitySection = evidence.querySelector(".stability");
  if (stabilitySection && source.searchId) addStabilityVerdict(stabilitySection, source, names);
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
    evidence,
    source.createEffectForm?.(names),
    createSection("Neighbourhoods", createElement("div", { class: "badges" }, links)),
  ];
}
