// The header's controls and the banners below it. Both are rendered again after every poll.
import {
  createBadge,
  createButton,
  createElement,
  createList,
  createName,
  createOptions,
  setChildren,
  updateChildren,
} from "../common/dom.js";
import { createExportMenu, saveExport } from "./export_menu.js";
import { replicas } from "./replicas.js";
import { getRole, getSearchLabel, isActive } from "./search_list.js";
import { describeProgress } from "./searches_page.js";
import { formatStudyQuery, study } from "./study.js";

/** A replica can take minutes to prepare a file. */
function createDownloadButton(label, download) {
  return createButton(label, async ({ currentTarget: button }) => {
    if (button.ariaDisabled) return;
    Object.assign(button, { ariaDisabled: "true", textContent: `${label}: preparing…` });
    await download();
    Object.assign(button, { ariaDisabled: null, textContent: label });
  });
}

function createBanner(tone, ...children) {
  return createElement("div", { class: "banner", "data-tone": tone }, children);
}

function createReplicaLink(origin) {
  return createElement("a", { href: study.formatUrl(origin), "data-key": origin }, origin);
}

function createReplicaBanner() {
  const { origin, isReachable, hasQuorum } = replicas.current;
  if (!isReachable) {
    const links = replicas.origins.map((other) => [" ", createReplicaLink(other)]);
    return createBanner("failed", "No replica responds. The page keeps trying.", links);
  }
  const sentences = [
    !hasQuorum && "The cluster has no quorum: no search can start, and a newer graph may exist. ",
    origin !== location.origin && [
      "The replica that served this page is unavailable, so the page uses another. To reload, open ",
      createReplicaLink(origin),
    ],
  ];
  return sentences.some(Boolean) && createBanner("paused", sentences);
}

function createStudyBanner() {
  if (!study.isRefused()) return null;
  const createLink = (name) => [" ", createElement("a", { href: formatStudyQuery(name) }, createName(name))];
  return createBanner(
    "failed",
    ["You are not a member of study ", createName(study.getName()), ". "],
    study.permittedNames.length > 0 && ["Your studies:", study.permittedNames.map(createLink)],
  );
}

export class StatusBar {
  constructor(app) {
    this.app = app;
    this.studyLabel = createElement("span", { class: "study" });
    this.label = createElement("span");
    const onchange = () => app.openGraph(this.graphSelect.value);
    this.graphSelect = createElement("select", { onchange, "aria-label": "Published graph" });
    this.downloads = createElement(
      "span",
      { class: "downloads" },
      createDownloadButton("Report", () => app.source.downloadResult("report.html")),
      createDownloadButton("Evidence", () => app.source.downloadResult("evidence.zip")),
      createExportMenu((format) => app.runAction(saveExport(app.source.searchId, format))),
    );
    setChildren(
      app.shell.status,
      this.studyLabel,
      this.label,
      this.graphSelect,
      this.downloads,
      createButton("Sign out", () => app.signOut(), "link"),
    );
  }

  /** Undefined without a graph, or if the list of searches does not hold it yet. */
  findShownRole() {
    const search = this.app.searchList.findPublished(this.app.source?.searchId);
    return search && getRole(search);
  }

  createLabel() {
    const role = this.app.source.view.settings.kind === "official" ? this.findShownRole() : "exploratory";
    if (role === "exploratory") return createBadge(`${role}, not official`, role);
    if (role === "superseded") return createBadge(role);
    const isCurrent = replicas.current.hasQuorum && !this.app.searchList.error;
    return isCurrent ? role && createBadge(role) : createBadge("possibly not the latest", "paused");
  }

  renderControls() {
    const { source, searchList, pendingGraphId, loadError } = this.app;
    // After an error, every poll requests the graph again.
    const isLoading = pendingGraphId !== null && !loadError;
    const shownId = source?.searchId ?? "";
    const options = searchList.listGraphOptions();
    if (!options.some(([id]) => id === shownId)) options.unshift([shownId, shownId || "Select a graph…"]);
    const studyName = study.getName();
    updateChildren(this.studyLabel, studyName && ["Study ", createName(studyName)]);
    document.title = studyName ? `${studyName} · fedcausal` : "fedcausal";
    updateChildren(
      this.label,
      source && this.createLabel(),
      isLoading && createElement("span", { class: "muted" }, " Loading ", createName(pendingGraphId), "…"),
    );
    updateChildren(this.graphSelect, createOptions(options));
    // The menu names the graph that the badge and the downloads belong to, also while another is loading.
    // Assigning an equal value would move the highlight in an open menu.
    if (this.graphSelect.value !== shownId) this.graphSelect.value = shownId;
    this.graphSelect.hidden = !source && options.length === 1;
    this.downloads.hidden = !source;
  }

  renderBanners() {
    const { app } = this;
    const { searches, error } = app.searchList;
    const newer = this.findShownRole() === "superseded" && app.searchList.findOfficial();
    // Newest first, so the last active search is the one that runs.
    const active = replicas.current.hasQuorum && !error && searches?.findLast(isActive);
    const createDismiss = () => createButton("Dismiss", () => app.runAction(Promise.resolve()), "link");
    updateChildren(
      app.shell.banners,
      createReplicaBanner(),
      createStudyBanner(),
      app.actionError && createBanner("failed", app.actionError.message, " ", createDismiss()),
      active &&
        createBanner(
          active.state,
          ["Search ", createName(getSearchLabel(active))],
          ` is ${active.state}: ${describeProgress(active)}. It has no graph yet.`,
        ),
      app.actionWarnings.length > 0 &&
        createBanner("paused", createList("Warnings about the export", app.actionWarnings), createDismiss()),
      newer &&
        createBanner(
          "published",
          ["Search ", createName(getSearchLabel(newer)), " has published a newer official graph. "],
          createButton("Show it", () => app.openGraph(newer.search_id), "link", {
            "data-key": newer.search_id,
          }),
        ),
    );
  }

  render() {
    this.renderControls();
    this.renderBanners();
  }
}
