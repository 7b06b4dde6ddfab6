// The entry point of report.html. web/report.py inlines it with its imports and the data.
import { createBadge, createElement, formatTime, setChildren } from "./dom.js";
import { getPairKey } from "./marks.js";
import { Shell } from "./shell.js";
import { createRosterCard } from "./sites_page.js";

async function readReportData() {
  const bytes = Uint8Array.from(atob(document.getElementById("report-data").textContent), (c) =>
    c.charCodeAt(0),
  );
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).json();
}

/** For a pair whose full explanation is not in the file. */
function summarizePair({ view, separations }, x, y) {
  const getName = (index) => view.nodes[index].name;
  const separation = separations.find(([a, b]) => [x, y].includes(getName(a)) && [x, y].includes(getName(b)));
  const empty = { x, y, tests: [], marks: [], conflicts: [], stability_sentences: [] };
  if (!separation) {
    const paragraphs = [
      "No site holds usable data on both. The missing edge is not evidence that they are unrelated.",
    ];
    return {
      ...empty,
      status: "never_observed",
      headline: `${x} and ${y} are never observed together`,
      paragraphs,
    };
  }
  const [, , given, upperBound, isBorderline] = separation;
  const paragraphs = [
    `${given.length ? `After adjusting for ${given.map(getName).join(", ")}` : "Unadjusted"}, their association ` +
      `is at most ${upperBound.toFixed(3)} on the scale of a partial correlation.`,
    ...(isBorderline ? ["Without the privacy noise, the result could differ."] : []),
    "The command fedcausal explain shows this test by site, from evidence.zip.",
  ];
  return { ...empty, status: "separated", headline: `${x} and ${y} are separated`, paragraphs };
}

function showReport(data) {
  const { view } = data;
  const explanations = new Map(data.explanations.map((entry) => [getPairKey(entry.x, entry.y), entry]));
  const shell = new Shell({ sites: () => createRosterCard(view) });
  const origin = view.publication
    ? `Search ${view.publication.search_id} · ${formatTime(view.publication.published_at)}`
    : "Reference run";
  setChildren(
    shell.status,
    createElement("span", { class: "muted" }, `${origin} · roster ${view.roster_version.slice(0, 12)}`),
    view.settings.kind === "exploratory" && createBadge("exploratory"),
    createBadge("offline copy"),
  );
  shell.setSource({
    view,
    explainPair: async (x, y) => explanations.get(getPairKey(x, y)) ?? summarizePair(data, x, y),
    getStability: async () => data.explanations.map((entry) => entry.stability).filter(Boolean),
  });
}

showReport(await readReportData());
