import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createField,
  createName,
  createOptions,
  createParagraph,
  createTable,
  setChildren,
  updateChildren,
} from "../common/dom.js";
import { formatQuantity } from "../common/format.js";
import { createSupportBar } from "../common/marks.js";
import { getGraphPath, getJson } from "./api.js";
import { replicas } from "./replicas.js";
import { getSearchLabel } from "./search_list.js";

function createPairState(state, grade, support) {
  const code = createElement("code", {}, state.replaceAll("_", " "));
  return [code, " ", grade && createBadge(grade), createSupportBar(support)];
}

function createDiff(diff, select) {
  const inputs = diff.input_changes.map(({ kind, description }) =>
    createParagraph([createBadge(kind, "running"), " ", description]),
  );
  const rows = diff.changes.map(({ kind, x, y, ...change }) => [
    createBadge(kind),
    createButton([createName(x), " and ", createName(y)], () => select([x, y]), "link"),
    createPairState(change.before, change.before_grade, change.before_support),
    createPairState(change.after, change.after_grade, change.after_support),
  ]);
  const unchanged = formatQuantity(diff.unchanged_edge_count, "edge");
  return [
    createElement("h3", {}, "What differs in the inputs"),
    inputs.length ? inputs : createParagraph("The data, the roster and the settings are the same."),
    createElement("h3", {}, `${formatQuantity(rows.length, "pair")} changed; ${unchanged} did not`),
    diff.uncompared_edge_count > 0 &&
      createParagraph(
        `Not compared: ${formatQuantity(diff.uncompared_edge_count, "edge")} between variables that only one ` +
          "of the graphs searched.",
      ),
    diff.power_changes?.length > 0 &&
      createParagraph(
        `Not listed: ${formatQuantity(diff.power_changes.length, "pair")} that moved between separated and ` +
          "never observed.",
      ),
    rows.length > 0 && createTable(["Change", "Pair", "Before", "After"], rows),
  ];
}

export class ChangesPage {
  constructor(searchList, select) {
    Object.assign(this, { searchList, select, searchId: null, baseId: null, comparisonKey: null });
    const onchange = () => {
      this.baseId = this.baseSelect.value;
      this.render();
    };
    this.baseSelect = createElement("select", { onchange });
    this.baseField = createField("Compare this graph with", this.baseSelect);
    this.body = createElement("div");
    this.element = createCard("Changes", this.baseField, this.body);
  }

  show(searchId) {
    if (searchId !== this.searchId) this.baseId = null;
    if (this.body.querySelector(".error")) this.comparisonKey = null;
    this.searchId = searchId;
    this.render();
    return this.element;
  }

  update() {
    if (this.element.isConnected) this.render();
  }

  /** An official graph is compared with the one that it replaced, and any other with the official graph. */
  findDefaultBase(published) {
    const index = published.findIndex((search) => search.search_id === this.searchId);
    const isOfficial = (search) => search.replaces_official;
    const candidates = index >= 0 && isOfficial(published[index]) ? published.slice(index + 1) : published;
    const others = [...candidates.filter(isOfficial), ...published];
    return others.find((search) => search.search_id !== this.searchId)?.search_id;
  }

  describeEmptyList() {
    const { searches, error } = this.searchList;
    if (error) return createError(error);
    if (!searches) return createParagraph("Loading…", "muted");
    const text = replicas.current.hasQuorum
      ? "There is no other graph to compare with."
      : "This replica knows of no other graph. Without a quorum, it cannot tell whether one exists.";
    return createParagraph(text, "muted");
  }

  render() {
    const published = this.searchList.listPublished();
    const options = this.searchList.listGraphOptions().filter(([id]) => id !== this.searchId);
    this.baseId ??= this.findDefaultBase(published);
    this.baseField.hidden = !this.baseId;
    if (!this.baseId) {
      this.comparisonKey = null;
      return updateChildren(this.body, this.describeEmptyList());
    }
    updateChildren(this.baseSelect, createOptions(options, this.baseId));
    if (this.baseSelect.value !== this.baseId) this.baseSelect.value = this.baseId;
    const getAge = (id) => published.findIndex((search) => search.search_id === id);
    return this.compareGraphs(...[this.searchId, this.baseId].sort((a, b) => getAge(b) - getAge(a)));
  }

  async compareGraphs(oldId, newId) {
    const key = JSON.stringify([oldId, newId]);
    if (key === this.comparisonKey) return;
    this.comparisonKey = key;
    const createLabel = (id) =>
      createName(getSearchLabel(this.searchList.findPublished(id) ?? { search_id: id }));
    const title = createParagraph(["From ", createLabel(oldId), " to ", createLabel(newId)], "strong");
    setChildren(this.body, title, createParagraph("Comparing…", "muted"));
    const request = getJson(getGraphPath(newId, "diff"), { base: oldId });
    const content = await request.then((diff) => createDiff(diff, this.select), createError);
    if (key === this.comparisonKey) setChildren(this.body, title, content);
  }
}
