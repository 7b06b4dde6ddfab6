// The entry point of the page that a coordinator replica serves.
import { downloadFile, getGraphPath, getJson, hasToken, setToken } from "./api.js";
import { createChangesPage } from "./changes_page.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createList,
  createParagraph,
  createSelect,
  formatTime,
  setChildren,
} from "./dom.js";
import { createExportMenu } from "./export_menu.js";
import { describeProgress, isActive, SearchesPage } from "./searches_page.js";
import { Shell } from "./shell.js";
import { signIn } from "./sign_in.js";
import { createClusterCard, createRosterCard, createSiteHealthCard } from "./sites_page.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 8000;

function signOut() {
  setToken(null);
  location.reload();
}

function createBanner(tone, ...children) {
  return createElement("div", { class: "banner", "data-tone": tone }, children);
}

/** The canvas only ever shows a published graph. A search in progress appears as a banner and in its list. */
class App {
  constructor() {
    Object.assign(this, {
      searches: [],
      pollError: null,
      actionError: null,
      actionWarnings: [],
      view: null,
      rendered: new Map(),
    });
    this.searchesPage = new SearchesPage(
      (searchId) => this.openGraph(searchId),
      () => this.refresh(),
    );
    this.health = createElement("div");
    this.shell = new Shell({
      sites: () => {
        this.refresh();
        return [this.health, this.view && createRosterCard(this.view)];
      },
      searches: () => this.searchesPage.element,
      changes: () =>
        this.view && createChangesPage(this.getSearchId(), this.listGraphOptions(), this.shell.select),
    });
    this.shell.render();
  }

  async run() {
    for (;;) {
      await this.refresh();
      if (!this.view) await this.loadGraph("latest").catch((error) => this.showPlaceholder(error));
      this.renderStatus();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }

  async refresh() {
    const poll = (path) => getJson(path, {}, POLL_TIMEOUT_MS);
    try {
      this.searches = await poll("searches");
      this.pollError = null;
      this.renderIfChanged("searches", this.searches, () => this.searchesPage.update(this.searches));
      if (this.health.isConnected) {
        const [sites, cluster] = await Promise.all([poll("sites"), poll("cluster")]);
        setChildren(this.health, createSiteHealthCard(sites), createClusterCard(cluster));
      }
    } catch (error) {
      if (error.status === 401) signOut();
      this.pollError = error;
      setChildren(
        this.health,
        createCard("Sites now", createParagraph("The state of the sites is unknown.", "muted")),
      );
    }
  }

  /** Replacing unchanged controls every second would close an open menu and lose clicks. */
  renderIfChanged(name, state, render) {
    const key = JSON.stringify(state);
    if (this.rendered.get(name) !== key) render();
    this.rendered.set(name, key);
  }

  showPlaceholder(error) {
    const text =
      error.status === 404 ? "A graph appears here when an official search is published." : error.message;
    this.renderIfChanged("placeholder", text, () => {
      const action = createButton("Go to searches", () => this.shell.navigate("searches"));
      this.shell.placeholder = createCard("No published graph", createParagraph(text, "muted"), action);
      if (this.shell.getPageName() !== "searches") this.shell.render();
    });
  }

  async loadGraph(searchId) {
    const request = (this.graphRequest = getJson(getGraphPath(searchId, "view")));
    const view = await request;
    if (this.graphRequest !== request) return;
    const getPath = (resource) => getGraphPath(view.publication.search_id, resource);
    let stability = null;
    this.view = view;
    this.searchesPage.setBase(view);
    this.shell.setSource({
      view,
      explainPair: (x, y) => getJson(getPath("explanation"), { x, y }),
      getStability: async () => (stability ??= await getJson(getPath("stability"))),
    });
  }

  async openGraph(searchId) {
    await this.runAction(this.loadGraph(searchId));
    if (this.shell.getPageName() === "searches") this.shell.navigate("graph");
  }

  /** `action` is a promise, which may resolve to a list of warnings. */
  async runAction(action) {
    [this.actionError, this.actionWarnings] = await action.then(
      (warnings) => [null, warnings ?? []],
      (error) => [error, []],
    );
    this.renderStatus();
  }

  getSearchId() {
    return this.view.publication.search_id;
  }

  /** Last submitted first. That order decides which graph is official, whichever search ends first. */
  listPublished() {
    return this.searches.filter(({ state }) => state === "published");
  }

  listGraphOptions() {
    const options = this.listPublished().map((s) => [
      s.search_id,
      `${s.search_id} · ${formatTime(s.finished_at)}`,
    ]);
    const isListed = options.some(([id]) => id === this.getSearchId());
    return isListed ? options : [...options, [this.getSearchId(), this.getSearchId()]];
  }

  findNewerGraph() {
    if (this.view?.settings.kind !== "official") return null;
    const official = this.listPublished().filter((search) => search.settings.kind === "official");
    const index = official.findIndex((search) => search.search_id === this.getSearchId());
    // A graph that is not listed is either older than the list, or newer than the last poll.
    const isSuperseded = index < 0 ? official[0]?.finished_at > this.view.publication.published_at : index > 0;
    return isSuperseded ? official[0].search_id : null;
  }

  getGraphLabel() {
    if (this.view.settings.kind === "exploratory") return ["exploratory, not official", "exploratory"];
    if (this.findNewerGraph()) return ["superseded", "paused"];
    return this.pollError ? ["possibly not the latest", "paused"] : ["published", "published"];
  }

  createGraphControls() {
    const searchId = this.getSearchId();
    const onchange = (event) => this.openGraph(event.target.value);
    const createDownload = (label, name) =>
      createButton(label, () => this.runAction(downloadFile(getGraphPath(searchId, name), name)));
    return [
      createBadge(...this.getGraphLabel()),
      createSelect(this.listGraphOptions(), searchId, { onchange, "aria-label": "Published graph" }),
      createDownload("Report", "report.html"),
      createDownload("Evidence", "evidence.zip"),
      createExportMenu(searchId, (action) => this.runAction(action)),
    ];
  }

  renderStatus() {
    const controlsState = this.view && [this.getSearchId(), this.getGraphLabel(), this.listGraphOptions()];
    this.renderIfChanged("controls", controlsState, () =>
      setChildren(
        this.shell.status,
        this.view && this.createGraphControls(),
        createButton("Sign out", signOut, "link"),
      ),
    );
    const newerId = this.findNewerGraph();
    // Newest first, so the last active search is the one that runs.
    const active = this.pollError ? null : this.searches.findLast(isActive);
    const texts = [
      this.pollError && `${this.pollError.message} A newer graph may exist.`,
      this.actionError?.message,
      active &&
        `Search ${active.search_id} is ${active.state}: ${describeProgress(active)}. It has no graph yet.`,
    ];
    this.renderIfChanged("banners", [texts, newerId, this.actionWarnings], () =>
      setChildren(
        this.shell.banners,
        texts.map((text, index) => text && createBanner(["paused", "failed", active?.state][index], text)),
        this.actionWarnings.length > 0 &&
          createBanner(
            "paused",
            createList("Warnings about the export", this.actionWarnings),
            createButton("Dismiss", () => this.runAction(Promise.resolve()), "link"),
          ),
        newerId &&
          createBanner(
            "published",
            `Search ${newerId} has published a newer graph. `,
            createButton("Show it", () => this.openGraph(newerId), "link"),
          ),
      ),
    );
  }
}

if (!hasToken()) await signIn();
new App().run();
