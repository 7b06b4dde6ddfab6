import {
  createBadge,
  createButton,
  createElement,
  createList,
  createName,
  createParagraph,
  createSection,
} from "../common/dom.js";
import { formatCompactCount, formatCount, formatQuantity } from "../common/format.js";
import { createEdgeIcon, createSupportBar, getEdgeKind } from "../common/marks.js";

const LISTED_VARIABLE_COUNT = 8;

function createStatistic(value, label) {
  return createElement("div", {}, createElement("b", {}, value), createElement("span", {}, label));
}

function createListRow(content, detail, onclick) {
  const children = [createElement("span", {}, content), createElement("span", { class: "muted" }, detail)];
  return createButton(children, onclick, "list-row");
}

function listMostConnected(view) {
  const degrees = new Map();
  const edges = view.edges.filter((edge) => edge.status === "adjacent");
  for (const name of edges.flatMap((edge) => [edge.source, edge.target])) {
    degrees.set(name, (degrees.get(name) ?? 0) + 1);
  }
  return [...degrees].sort((a, b) => b[1] - a[1]).slice(0, LISTED_VARIABLE_COUNT);
}

export function createOverviewPanel(view, select) {
  const adjacentCount = view.edges.filter((edge) => edge.status === "adjacent").length;
  const recordCount = view.sites.reduce((sum, site) => sum + site.noisy_record_count, 0);
  const isCountComplete = view.sites.every((site) => site.noisy_record_count > 0);
  return [
    createElement("h2", {}, "Causal graph"),
    createParagraph("Click an edge for its evidence, or a variable for its neighbourhood.", "muted"),
    createElement(
      "div",
      { class: "statistics" },
      createStatistic(formatCount(view.nodes.length), "variables"),
      createStatistic(formatCount(view.sites.length), "sites"),
      createStatistic(formatCompactCount(recordCount), isCountComplete ? "records" : "records, and withheld ones"),
      createStatistic(formatCount(adjacentCount), "edges"),
      createStatistic(formatCount(view.edges.length - adjacentCount), "unresolved"),
      createStatistic(formatCount(view.never_observed_count), "never observed"),
    ),
    createParagraph(
      `${view.settings_description} separated ${formatQuantity(view.separated_count, "pair")} in ` +
        `${formatQuantity(view.test_count, "test")}.`,
    ),
    view.population && createParagraph(`Population ${view.population}`, "strong"),
    createParagraph(`Roster ${view.roster_version}`, "muted"),
    createList(
      "Excluded sites",
      view.excluded_sites.map((s) => [
        createName(s.name),
        " ",
        createBadge(s.reason, "paused"),
        " ",
        s.detail,
      ]),
    ),
    createList("Conflicts between tests", view.conflicts, view.conflict_count),
    adjacentCount > 0 &&
      createSection(
        "Most connected",
        listMostConnected(view).map(([name, degree]) =>
          createListRow(createName(name), formatQuantity(degree, "edge"), () => select([name])),
        ),
      ),
    createList(
      "Every consistent graph",
      view.consistent_graphs.map((edges) => edges.join("; ") || "No edges"),
    ),
    createList("Notes", view.notes),
  ];
}

function describeColumns(edges) {
  if (edges.length === 0) return "It has no edges.";
  const support = edges[0].support === null ? "" : "its support and ";
  return `Each edge has ${support}its strength: the partial correlation in its weakest test, without a sign.`;
}

export function createVariablePanel(view, name, select) {
  const node = view.nodes.find((candidate) => candidate.name === name);
  const groups = { Causes: [], Effects: [], "Other edges": [], Unresolved: [] };
  const edges = view.edges.filter((edge) => edge.source === name || edge.target === name);
  for (const edge of edges.sort((a, b) => b.support - a.support || b.effect - a.effect)) {
    const [kind, isSource] = [getEdgeKind(edge), edge.source === name];
    const other = isSource ? edge.target : edge.source;
    const marks = isSource ? [edge.source_mark, edge.target_mark] : [edge.target_mark, edge.source_mark];
    const group =
      { directed: isSource ? "Effects" : "Causes", unresolved: "Unresolved" }[kind] ?? "Other edges";
    const label = [createEdgeIcon(kind, marks), " ", createName(other)];
    const detail = [
      edge.grade && createBadge(edge.grade),
      createSupportBar(edge.support),
      createElement("span", { class: "strength" }, edge.effect?.toFixed(3)),
    ];
    groups[group].push(createListRow(label, detail, () => select([name, other])));
  }
  const untestedCount = view.nodes.length - 1 - node.tested_pair_count;
  return [
    createElement("h2", {}, createName(name)),
    createParagraph(
      `This variable has the type ${node.declared_type}, and is held by ${node.site_count} of ${view.sites.length} sites. ` +
        describeColumns(edges),
      "muted",
    ),
    untestedCount > 0 &&
      createParagraph(
        `It has no test with ${untestedCount} of the ${view.nodes.length - 1} other variables, or none with ` +
          "enough power. Those missing edges are not evidence of independence.",
      ),
    Object.entries(groups).map(
      ([title, rows]) => rows.length > 0 && createSection(`${title} (${rows.length})`, rows),
    ),
  ];
}
