import {
  createButton,
  createElement,
  createError,
  createField,
  createName,
  createParagraph,
  createSelect,
  setChildren,
} from "../common/dom.js";
import { formatTime } from "../common/format.js";
import { sendJson } from "./api.js";
import { KnowledgeEditor } from "./knowledge_editor.js";
import { DICTIONARY_LIST_ID, NameList } from "./name_list.js";
import { NumberField } from "./number_field.js";
import { getSearchLabel } from "./search_list.js";
import { study } from "./study.js";

const KINDS = [
  ["exploratory", "Exploratory"],
  ["stored_only", "Stored answers only: asks no site"],
  ["official", "Official: replaces the graph"],
];
const ESTIMATE_DELAY_MS = 250;
const ESTIMATE_INTERVAL_MS = 5000;
const THRESHOLD_LABELS = { alpha: "Alpha", min_effect: "Minimum effect" };
const SETTING_LABELS = { max_depth: "Largest conditioning set", site_timeout: "Site timeout (s)" };

function createSearchId() {
  const time = new Date().toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
  return `${time}-${crypto.randomUUID().slice(0, 6)}`;
}

function createNumberFields(labels, schema) {
  return Object.entries(labels).map(([key, label]) => [key, new NumberField(label, schema.properties[key])]);
}

function readNumberFields(fields) {
  return Object.fromEntries(fields.map(([key, field]) => [key, field.getValue()]));
}

function createGroup(title, hint, control) {
  const legend = createElement("legend", {}, title, " ", createElement("span", { class: "muted" }, hint));
  return createElement("fieldset", {}, legend, control.element);
}

/** The form starts from the official settings, whichever graph is shown. */
export class SearchForm {
  /** `schemas` are the OpenAPI document's. */
  constructor(schemas, variableNames, onSubmitted) {
    Object.assign(this, { onSubmitted, base: undefined, isEdited: false, isSubmitted: false });
    // One id for one content, so a repeated click or request names the same search.
    this.searchId = null;
    const { SearchRequest: requestSchema, Thresholds: thresholdsSchema } = schemas;
    const { enum: algorithms, default: defaultAlgorithm } = requestSchema.properties.algorithm;
    this.defaultAlgorithm = defaultAlgorithm;
    this.name = createElement("input", { dir: "auto", maxlength: 200, placeholder: "optional", size: 26 });
    this.kind = createSelect(KINDS);
    this.algorithm = createSelect(algorithms.map((name) => [name, name.toUpperCase()]));
    this.thresholdFields = createNumberFields(THRESHOLD_LABELS, thresholdsSchema);
    this.settingFields = createNumberFields(SETTING_LABELS, requestSchema);
    this.variables = new NameList("Add variables");
    this.changesOfficial = createElement("input", { type: "checkbox" });
    const changeText = [
      " Change the official settings",
      study.getName() && [" of study ", createName(study.getName())],
      " to these. The change is recorded under your name.",
    ];
    this.changeField = createElement(
      "p",
      { hidden: true },
      createElement("label", {}, this.changesOfficial, changeText),
    );
    this.knowledge = new KnowledgeEditor();
    this.baseText = createParagraph("", "muted");
    this.estimate = createParagraph("", "muted");
    this.estimateTimer = null;
    // The request whose cost is on display, with the most that any patient pays.
    this.shown = null;
    this.message = createElement("div", { role: "status" });
    this.element = this.createForm(variableNames);
  }

  createForm(variableNames) {
    const oninput = () => {
      Object.assign(this, { isEdited: true, isSubmitted: false, searchId: null });
      setChildren(this.message);
      this.changeField.hidden = this.kind.value !== "official";
      this.scheduleEstimate();
    };
    const fields = [
      createField("Name", this.name),
      createField("Kind", this.kind),
      createField("Algorithm", this.algorithm),
      [...this.thresholdFields, ...this.settingFields].map(([, field]) => field.element),
    ];
    const options = variableNames.map((value) => createElement("option", { value }));
    const submit = createElement("button", { class: "button primary" }, "Submit search");
    return createElement(
      "form",
      { oninput, onsubmit: (event) => this.submit(event) },
      this.baseText,
      createElement("div", { class: "controls" }, fields),
      createGroup("Variables", `With none listed, all ${variableNames.length} are searched.`, this.variables),
      createGroup(
        "Background knowledge",
        "A variable in a later tier causes none in an earlier tier.",
        this.knowledge,
      ),
      createElement("datalist", { id: DICTIONARY_LIST_ID }, options),
      this.changeField,
      createElement("div", { class: "submit-row" }, submit, this.message),
      // Above the button, a new estimate would move it between the press and the release of a click.
      this.estimate,
    );
  }

  /**
   * `official` is the newest entry of the official settings, and `search` the official graph's search.
   * Either may be undefined. An edited form keeps its content.
   */
  setBase(official, search) {
    // The site timeout is no part of the official settings.
    const settings = { ...official?.settings, site_timeout: (search ?? official)?.settings.site_timeout };
    const base = { settings, searchId: search?.search_id, changedAt: official?.changed_at };
    if (this.isEdited || JSON.stringify(base) === JSON.stringify(this.base)) return;
    this.base = base;
    this.kind.value = search ? "exploratory" : "official";
    this.algorithm.value = settings.algorithm ?? this.defaultAlgorithm;
    for (const [key, field] of this.thresholdFields) field.setValue(settings.thresholds?.[key]);
    for (const [key, field] of this.settingFields) field.setValue(settings[key]);
    this.variables.setNames(settings.variables ?? []);
    this.knowledge.setKnowledge(settings.knowledge ?? {});
    const origin = official && [
      `The form was filled from the official settings of ${formatTime(official.changed_at)}, set by `,
      createName(official.changed_by),
      ". ",
    ];
    setChildren(this.baseText, origin, "An empty field has its default.");
    this.scheduleEstimate();
  }

  /** Show the most that the search can cost, once typing has paused. A late response is discarded. */
  scheduleEstimate() {
    clearTimeout(this.estimateTimer);
    const timer = setTimeout(async () => {
      try {
        await this.showEstimate(this.buildRequest());
      } catch {
        const text = "The cost is unknown until the settings are valid and the cluster responds.";
        if (this.estimateTimer === timer) setChildren(this.estimate, text);
      }
    }, ESTIMATE_DELAY_MS);
    Object.assign(this, { estimateTimer: timer, shown: null });
  }

  /** Return the most that any patient pays. */
  async showEstimate(request) {
    const timer = this.estimateTimer;
    const { summary, sites } = await sendJson("POST", "v1/search-estimates", request);
    const rho = Math.max(0, ...sites.map((site) => site.planned_rho));
    if (this.estimateTimer === timer) {
      this.shown = { request, rho, time: Date.now() };
      setChildren(this.estimate, summary.join(" "));
    }
    return rho;
  }

  /** Other searches and new snapshots change the cost while the form is open. */
  refreshEstimate() {
    if (!this.shown || Date.now() - this.shown.time < ESTIMATE_INTERVAL_MS) return;
    this.shown.time = Date.now();
    this.showEstimate(this.shown.request).catch(() => {});
  }

  /** Call on a return to the page, so that a trial's settings do not carry over into the next search. */
  resetIfSubmitted() {
    if (!this.isSubmitted) return;
    Object.assign(this, { base: undefined, isEdited: false, isSubmitted: false, searchId: null });
    this.element.reset();
    this.changeField.hidden = true;
    setChildren(this.message);
  }

  buildRequest() {
    const variables = this.variables.getNames();
    return {
      ...this.base?.settings,
      ...readNumberFields(this.settingFields),
      name: this.name.value.trim(),
      kind: this.kind.value,
      algorithm: this.algorithm.value,
      thresholds: { ...this.base?.settings.thresholds, ...readNumberFields(this.thresholdFields) },
      variables: variables.length ? variables : null,
      changes_official: !this.changeField.hidden && this.changesOfficial.checked,
      knowledge: this.knowledge.getKnowledge(),
    };
  }

  describeSubmission(search) {
    const submitAgain = (event) => {
      // The second click of a double click may hit this button, or the one for the copy.
      if (event.detail > 1) return;
      if (this.searchId === search.search_id) Object.assign(this, { searchId: null, isSubmitted: false });
      this.element.requestSubmit();
    };
    return createParagraph([
      ["Search ", createName(getSearchLabel(search)), " is submitted. "],
      this.kind.value !== search.settings.kind &&
        "Its settings differ from those in force for the official graph, so it will not replace that graph. ",
      createButton("Submit a copy", submitAgain, "link"),
    ]);
  }

  async submit(event) {
    event.preventDefault();
    this.isEdited = true;
    this.searchId ??= createSearchId();
    try {
      const [request, searchId, shown] = [this.buildRequest(), this.searchId, this.shown];
      if (shown && !this.isSubmitted && (await this.showEstimate(request)) > shown.rho) {
        throw new Error("The cost has risen since it was shown. Check it, and submit the search again.");
      }
      const search = await sendJson("PUT", `v1/searches/${searchId}`, request);
      if (this.isSubmitted && ["cancelled", "failed"].includes(search.state) && this.searchId === searchId) {
        // The id names the search that has ended, so this click asks for another.
        Object.assign(this, { searchId: null, isSubmitted: false });
        return this.submit(event);
      }
      setChildren(this.message, this.describeSubmission(search));
      this.isSubmitted = this.searchId === search.search_id;
      this.onSubmitted();
      this.scheduleEstimate();
    } catch (error) {
      const text = "The cluster did not confirm this search. Submitting it again cannot create a second one.";
      setChildren(this.message, createError(error.isOutage ? new Error(text) : error));
      error.input?.focus();
    }
  }
}
