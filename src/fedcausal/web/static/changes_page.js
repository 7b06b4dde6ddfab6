import { getGraphPath, getJson } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createField,
  createParagraph,
  createSelect,
  createTable,
  setChildren,
} from "./dom.js";

function createDiff(diff, select) {
  const inputs = diff.input_changes.map(({ kind, description }) =>
    createParagraph([createBadge(kind, "running"), " ", description]),
  );
  const rows = diff.changes.map(({ kind, x, y, before, after }) => [
    createBadge(kind),
    createButton(`${x} and ${y}`, () => select([x, y]), "link"),
    ...[before, after].map((state) => createElement("code", {}, state.replaceAll("_", " "))),
  ]);
  return [
    createElement("h3", {}, "What differs in the inputs"),
    inputs.length ? inputs : createParagraph("The data, the roster and the settings are the same."),
    createElement("h3", {}, `${rows.length} pairs changed; ${diff.unchanged_edge_count} edges did not`),
    rows.length > 0 && createTable(["Change", "Pair", "Before", "After"], rows),
  ];
}

/** `graphOptions` holds [search id, label] for each published graph, newest first. */
export function createChangesPage(searchId, graphOptions, select) {
  const others = graphOptions.filter(([id]) => id !== searchId);
  if (others.length === 0)
    return createCard("Changes", createParagraph("There is no other graph to compare with.", "muted"));
  const getAge = (id) => graphOptions.findIndex(([other]) => other === id);
  const previous = graphOptions[getAge(searchId) + 1];
  const base = createSelect(others, previous?.[0], { onchange: () => compare() });
  const body = createElement("div");

  async function compare() {
    const baseId = base.value;
    const [newId, oldId] = [searchId, baseId].sort((a, b) => getAge(a) - getAge(b));
    const request = getJson(getGraphPath(newId, "diff"), { base: oldId });
    const content = await request.then((diff) => createDiff(diff, select), createError);
    if (base.value === baseId)
      setChildren(body, createParagraph(`From ${oldId} to ${newId}`, "strong"), content);
  }

  compare();
  return createCard("Changes", createField(`Compare ${searchId} with`, base), body);
}
