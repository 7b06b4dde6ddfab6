// The entry point of report.html. web/report.py inlines it with its imports and the data.
import {
  createBadge,
  createCard,
  createElement,
  createParagraph,
  isolateName,
  parseHtml,
  setChildren,
} from "./common/dom.js";
import { getPairKey } from "./common/marks.js";
import { decompressJson, readPageData } from "./common/page_data.js";
import { createRosterCard } from "./common/roster.js";
import { Shell } from "./common/shell.js";

/** For a pair whose dossier is not in the file. */
function summarizePair({ view, separations }, x, y) {
  const getName = (index) => view.nodes[index].name;
  const separation = separations.find(([a, b]) => [x, y].includes(getName(a)) && [x, y].includes(getName(b)));
  const pair = `${isolateName(x)} and ${isolateName(y)}`;
  if (!separation) {
    const paragraphs = [
      "No site holds usable data on both, or their test cannot exclude a notable effect. " +
        "The missing edge is not evidence that they are unrelated.",
    ];
    return { status: "never_observed", headline: `${pair} have no test with enough power`, paragraphs };
  }
  const [, , given, upperBound, isBorderline] = separation;
  const givenNames = given.map(getName).map(isolateName).join(", ");
  const condition = given.length ? `After adjusting for ${givenNames}` : "Unadjusted";
  // A concealed bound is 1.
  const finding =
    upperBound < 1
      ? `they show no association. A direct relation is at most ${upperBound.toFixed(3)} on the scale of a partial correlation`
      : "a test found them independent; its statistics are withheld";
  const paragraphs = [
    `${condition}, ${finding}.`,
    ...(isBorderline ? ["Without the privacy noise, the result could differ."] : []),
  ];
  return { status: "separated", headline: `${pair} are separated`, paragraphs };
}

function createSummaryDossier(data, x, y) {
  const { status, headline, paragraphs } = summarizePair(data, x, y);
  const evidence = [
    createParagraph(data.abridgement_notice, "notice"),
    paragraphs.map((text) => createParagraph(text)),
  ];
  return createElement(
    "article",
    { class: "dossier", "data-status": status },
    createParagraph(data.view.origin, "muted origin"),
    createElement("h1", {}, headline),
    createElement("div", { class: "evidence" }, evidence),
    createElement("div", { class: "provenance" }),
  );
}

async function readStoredDossier({ dossier_blocks: blocks }, x, y) {
  for (const { pairs, content } of blocks) {
    const index = pairs.findIndex((pair) => getPairKey(...pair) === getPairKey(x, y));
    if (index >= 0) return parseHtml((await decompressJson(content))[index]).querySelector("article");
  }
  return null;
}

async function getDossier(data, x, y) {
  const dossier = (await readStoredDossier(data, x, y)) ?? createSummaryDossier(data, x, y);
  setChildren(dossier.querySelector(".provenance"), parseHtml(data.provenance_html));
  return dossier;
}

function showReport(data) {
  const { view } = data;
  const shell = new Shell({
    ...(data.variables_html && { variables: () => createCard("Variables", parseHtml(data.variables_html)) }),
    sites: () => createRosterCard(view),
  });
  setChildren(
    shell.status,
    createElement("span", { class: "muted" }, `${view.origin} · roster ${view.roster_version.slice(0, 12)}`),
    view.settings.kind !== "official" && createBadge("exploratory"),
    view.is_noise_free && createBadge("not private", "failed"),
    createBadge("offline copy"),
  );
  shell.setSource({
    view,
    getDossier: (x, y) => getDossier(data, x, y),
    getStability: async () => data.dossier_blocks.flatMap((block) => block.stabilities),
  });
  shell.render();
}

showReport(await readPageData());
