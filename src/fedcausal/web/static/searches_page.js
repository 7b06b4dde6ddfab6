import { sendRequest } from "./api.js";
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
  formatCount,
  formatTime,
  setChildren,
} from "./dom.js";

export function isActive(search) {
  return ["queued", "running", "paused"].includes(search.state);
}

export function describeProgress({ state, progress, pause_reason: pauseReason }) {
  if (state !== "running") return pauseReason || "waiting for its turn";
  const parts = [
    progress.phase.replaceAll("_", " ") + (progress.depth === null ? "" : `, depth ${progress.depth}`),
    progress.test_count && `${formatCount(progress.test_count)} tests`,
    progress.edge_count !== null && `${formatCount(progress.edge_count)} pairs not separated`,
    progress.pending_sites.length && `waiting for ${progress.pending_sites.slice(0, 4).join(", ")}`,
    progress.pending_sites.length > 4 && `and ${progress.pending_sites.length - 4} more sites`,
  ];
  return parts.filter(Boolean).join(" · ");
}

function describeResult(search) {
  if (isActive(search)) return describeProgress(search);
  if (search.state !== "published") return search.error;
  const excluded = search.excluded_sites.map((site) => `; ${site.name} excluded (${site.reason})`).join("");
  return `${(search.finished_at - search.submitted_at).toFixed(1)} s, ${search.sites.length} sites${excluded}`;
}

export class SearchesPage {
  constructor(showGraph, refresh) {
    Object.assign(this, { showGraph, refresh });
    this.list = createElement("div");
    this.message = createElement("div");
    this.form = this.createForm();
    this.baseText = createParagraph("An empty field takes its default.", "muted");
    this.baseSettings = {};
    this.element = [
      createCard("New search", this.baseText, this.form, this.message),
      createCard("Searches", this.list),
    ];
  }

  createForm() {
    const createNumber = (name, attributes) =>
      createElement("input", {
        name,
        type: "number",
        step: "any",
        min: 0,
        placeholder: "default",
        ...attributes,
      });
    const kinds = [
      ["exploratory", "Exploratory"],
      ["official", "Official: replaces the graph"],
    ];
    return createElement(
      "form",
      { class: "controls", onsubmit: (event) => this.submit(event) },
      createField("Kind", createSelect(kinds, null, { name: "kind" })),
      createField("Alpha", createNumber("alpha", { max: 1 })),
      createField("Minimum effect", createNumber("min_effect", { max: 1 })),
      createField("Depth", createNumber("max_depth", { step: 1 })),
      createElement("button", { class: "button primary" }, "Submit search"),
    );
  }

  /** The form has no fields for knowledge, variables or the quorum, so a search inherits them. */
  setBase({ settings, publication }) {
    this.baseSettings = settings;
    this.baseText.textContent =
      `It has the settings of search ${publication.search_id}, with its variables and background ` +
      "knowledge, except for what you enter here.";
    for (const input of this.form.querySelectorAll("input")) {
      input.placeholder = settings[input.name] ?? settings.thresholds[input.name];
    }
  }

  submit(event) {
    event.preventDefault();
    const form = new FormData(event.target);
    const getNumbers = (...names) =>
      Object.fromEntries(names.filter((name) => form.get(name)).map((name) => [name, Number(form.get(name))]));
    const time = new Date().toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
    const searchId = `${time}-${crypto.randomUUID().slice(0, 6)}`;
    this.send("PUT", `searches/${searchId}`, {
      ...this.baseSettings,
      ...getNumbers("max_depth"),
      kind: form.get("kind"),
      thresholds: { ...this.baseSettings.thresholds, ...getNumbers("alpha", "min_effect") },
    });
  }

  async send(method, path, body) {
    setChildren(this.message, await sendRequest(method, path, body).then(() => null, createError));
    this.refresh();
  }

  createAction(search) {
    if (search.state === "published")
      return createButton("View graph", () => this.showGraph(search.search_id));
    const cancel = () =>
      confirm(`Cancel search ${search.search_id}?`) &&
      this.send("POST", `searches/${encodeURIComponent(search.search_id)}/cancel`);
    return isActive(search) && createButton("Cancel", cancel);
  }

  update(searches) {
    const rows = searches.map((search) => [
      search.search_id,
      createBadge(search.state),
      search.settings.kind,
      `${formatTime(search.submitted_at)} by ${search.submitted_by}`,
      describeResult(search),
      this.createAction(search),
    ]);
    const table = createTable(["Search", "State", "Kind", "Submitted", "Progress or result", ""], rows);
    setChildren(this.list, rows.length ? table : createParagraph("No search has been submitted.", "muted"));
  }
}
