import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createName,
  createParagraph,
  createTable,
  setChildren,
  updateChildren,
} from "../common/dom.js";
import { formatCount, formatQuantity, formatTime } from "../common/format.js";
import { getJson, POLL_TIMEOUT_MS, sendJson } from "./api.js";
import { replicas } from "./replicas.js";
import { SearchForm } from "./search_form.js";
import { getRole, getSearchLabel, isActive } from "./search_list.js";

const ROW_COUNT_STEP = 50;

export function describeProgress({ state, progress, pause_reason: pauseReason }) {
  if (state !== "running") return pauseReason || "waiting for its turn";
  const parts = [
    progress.phase.replaceAll("_", " ") + (progress.depth === null ? "" : `, depth ${progress.depth}`),
    progress.test_count && `${formatCount(progress.test_count)} tests`,
    progress.edge_count !== null && `${formatCount(progress.edge_count)} pairs not separated`,
    progress.pending_sites.length && `waiting for ${progress.pending_sites.slice(0, 4).join(", ")}`,
    progress.pending_sites.length > 4 && `and ${progress.pending_sites.length - 4} more sites`,
  ];
  return parts.filter(Boolean).join(" · ") || "starting";
}

function describeResult(search) {
  if (isActive(search)) return describeProgress(search);
  if (search.cancelled_by) return ["Cancelled by ", createName(search.cancelled_by)];
  if (search.state !== "published") return search.error;
  const excluded = search.excluded_sites.map((site) => `; ${site.name} excluded (${site.reason})`).join("");
  const seconds = (search.finished_at - search.submitted_at).toFixed(1);
  return `${seconds} s, ${formatQuantity(search.sites.length, "site")}${excluded}`;
}

function matchesFilter(search, text) {
  const fields = [search.search_id, search.name, search.submitted_by, search.state, getRole(search)];
  return fields.some((field) => field.toLowerCase().includes(text));
}

export class SearchesPage {
  constructor(searchList, openGraph) {
    Object.assign(this, {
      searchList,
      openGraph,
      // Null until the app has read it.
      identity: null,
      form: null,
      isFormLoading: false,
      officialSettings: undefined,
      settingsRequest: null,
      rowCount: ROW_COUNT_STEP,
    });
    this.formContainer = createElement("div", {}, createParagraph("Loading…", "muted"));
    const label = "Filter by name, analyst or state";
    const oninput = () => this.renderList();
    this.filter = createElement("input", {
      type: "search",
      placeholder: label,
      "aria-label": label,
      size: 30,
      oninput,
    });
    this.message = createElement("div", { role: "status" });
    this.list = createElement("div");
    const controls = createElement("div", { class: "controls" }, this.filter, this.message);
    const cards = [createCard("New search", this.formContainer), createCard("Searches", controls, this.list)];
    this.element = createElement("div", {}, cards);
  }

  show() {
    if (!this.element.isConnected) {
      setChildren(this.message);
      this.form?.resetIfSubmitted();
    }
    this.render();
    return this.element;
  }

  update() {
    if (this.element.isConnected) this.render();
    // During an outage the form keeps the last known settings.
    if (!this.form || !replicas.current.hasQuorum) return;
    // Polls do not wait for this request, so slow ones would otherwise use up the browser's connections.
    this.settingsRequest ??= this.loadOfficialSettings()
      .catch(() => {})
      .finally(() => (this.settingsRequest = null));
  }

  async loadOfficialSettings() {
    [this.officialSettings] = await getJson("v1/official-settings", {}, POLL_TIMEOUT_MS);
  }

  async refresh() {
    await this.searchList.refresh();
    this.update();
  }

  render() {
    if (this.form) this.form.setBase(this.officialSettings, this.searchList.findOfficial());
    else if (!this.isFormLoading) this.loadForm();
    this.form?.refreshEstimate();
    this.renderList();
  }

  /** The form needs the list of searches too, which holds the official graph's site timeout. */
  async loadForm() {
    this.isFormLoading = true;
    try {
      const paths = ["openapi.json", "v1/dictionary", "v1/identity"];
      const [openapi, dictionary, { role }] = await Promise.all(paths.map((path) => getJson(path)));
      // `isFormLoading` stays set, so the form is not requested again.
      if (!["analyst", "admin"].includes(role))
        return setChildren(this.formContainer, createParagraph(`The role ${role} cannot submit a search.`, "muted"));
      const [error] = await Promise.all([this.searchList.refresh(), this.loadOfficialSettings()]);
      if (error) throw error;
      const names = dictionary.variables.map(({ name }) => name);
      this.form = new SearchForm(openapi.components.schemas, names, () => this.refresh());
      this.render();
      setChildren(this.formContainer, this.form.element);
    } catch (error) {
      updateChildren(this.formContainer, createError(error));
    }
    this.isFormLoading = false;
  }

  async cancelSearch(search) {
    if (!confirm(`Cancel search ${getSearchLabel(search)}?`)) return;
    const outcome = await sendJson("POST", `v1/searches/${encodeURIComponent(search.search_id)}/cancel`).then(
      ({ detail, is_too_late: isTooLate }) => createParagraph(detail, isTooLate ? "error" : null),
      (error) => {
        const result = error.isOutage ? "may not have been cancelled" : "was not cancelled";
        return createError(new Error(`Search ${getSearchLabel(search)} ${result}: ${error.message}`));
      },
    );
    setChildren(this.message, outcome);
    this.refresh();
  }

  mayCancel(search) {
    const { name, role } = this.identity ?? {};
    return role === "admin" || (role === "analyst" && name === (search.scheduled_by ?? search.submitted_by));
  }

  createAction(search) {
    const attributes = { "data-key": search.search_id };
    if (isActive(search) && this.mayCancel(search))
      return createButton("Cancel", () => this.cancelSearch(search), "button", attributes);
    const onclick = () => this.openGraph(search.search_id);
    return search.state === "published" && createButton("View graph", onclick, "button", attributes);
  }

  createSearchRow(search) {
    const { variables } = search.settings;
    return [
      [
        createName(getSearchLabel(search)),
        search.name !== "" && createElement("div", { class: "muted" }, search.search_id),
      ],
      createBadge(search.state),
      createBadge(getRole(search)),
      variables ? formatCount(variables.length) : "all",
      [`${formatTime(search.submitted_at)} by `, createName(search.submitted_by)],
      describeResult(search),
      this.createAction(search),
    ];
  }

  renderList() {
    const { searches, error } = this.searchList;
    if (!searches)
      return updateChildren(this.list, error ? createError(error) : createParagraph("Loading…", "muted"));
    const text = this.filter.value.trim().toLowerCase();
    const matches = searches.filter((search) => matchesFilter(search, text));
    const rows = matches.slice(0, this.rowCount).map((search) => this.createSearchRow(search));
    const showMore = () => {
      this.rowCount += 4 * ROW_COUNT_STEP;
      this.renderList();
    };
    const headers = ["Search", "State", "Kind", "Variables", "Submitted", "Progress or result", ""];
    const isCurrent = replicas.current.hasQuorum && !error;
    return updateChildren(
      this.list,
      !isCurrent &&
        createParagraph("This list may be out of date until the cluster is available again.", "error"),
      rows.length > 0 && createTable(headers, rows),
      createParagraph(
        [
          `Showing ${formatCount(rows.length)} of ${formatCount(searches.length)}. `,
          rows.length < matches.length &&
            createButton("Show more", showMore, "link", { "data-key": "/more" }),
        ],
        "muted",
      ),
    );
  }
}
