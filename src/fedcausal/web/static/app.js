// The entry point of the page that a coordinator replica serves.
import { getJson, hasToken, POLL_TIMEOUT_MS, sendText, setToken } from "./cluster/api.js";
import { ChangesPage } from "./cluster/changes_page.js";
import { loadGraphSource } from "./cluster/graph_source.js";
import { replicas } from "./cluster/replicas.js";
import { SearchList } from "./cluster/search_list.js";
import { SearchesPage } from "./cluster/searches_page.js";
import { signIn } from "./cluster/sign_in.js";
import { SitesPage } from "./cluster/sites_page.js";
import { StatusBar } from "./cluster/status_bar.js";
import { study } from "./cluster/study.js";
import { VariablesPage } from "./cluster/variables_page.js";
import { createButton, createCard, createParagraph, updateChildren } from "./common/dom.js";
import { formatRoute, readRoute } from "./common/route.js";
import { Shell } from "./common/shell.js";

const POLL_INTERVAL_MS = 1000;
const LATEST = "latest";

/**
 * The URL names the graph, and the pages show that graph or none. Only a published graph is ever drawn:
 * a search in progress appears as a banner and in its list.
 */
class App {
  constructor() {
    this.source = null;
    this.session = new AbortController();
    // The graph that is being loaded, and why the graph that the URL names could not be.
    this.pendingGraphId = null;
    this.loadError = null;
    this.actionError = null;
    this.actionWarnings = [];
    this.searchList = new SearchList();
    this.sitesPage = new SitesPage();
    this.searchesPage = new SearchesPage(this.searchList, (id) => this.openGraph(id, "graph"));
    this.changesPage = new ChangesPage(this.searchList, (names) => this.shell.selectNames(names));
    this.variablesPage = new VariablesPage();
    const pages = {
      variables: () => this.source && this.variablesPage.show(this.source),
      sites: () => this.sitesPage.show(this.source?.view),
      searches: () => this.searchesPage.show(),
      changes: () => this.source && this.changesPage.show(this.source.searchId),
    };
    this.shell = new Shell(pages, () => this.followRoute());
    this.statusBar = new StatusBar(this);
  }

  /** Resolve at the sign-out, without waiting for a poll. */
  run() {
    this.followRoute();
    this.pollUntilSignOut();
    return new Promise((resolve) => this.session.signal.addEventListener("abort", resolve));
  }

  /** The page is not reloaded, because the replica that served it may be down. */
  signOut() {
    // If the request fails, the session ends at its expiry. This tab had the only copy of its token.
    sendText("POST", "v1/sign-out").catch(() => null);
    this.closeSession();
  }

  closeSession() {
    setToken(null);
    study.setPermittedNames(null);
    document.title = "fedcausal";
    delete document.body.dataset.role;
    this.cancelGraphRequest();
    this.shell.destroy();
    this.session.abort();
  }

  async pollUntilSignOut() {
    while (!this.session.signal.aborted) {
      await this.poll();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }

  async poll() {
    await replicas.selectReplica();
    const [cluster] = await Promise.all([
      getJson("v1/cluster", {}, POLL_TIMEOUT_MS).catch(() => null),
      this.searchList.refresh(),
    ]);
    if (this.session.signal.aborted) return;
    if (this.searchList.error?.status === 401) return this.closeSession();
    await Promise.all([this.refreshStudies(), this.loadIdentity()]);
    if (this.session.signal.aborted) return;
    if (cluster) replicas.setMembers(cluster.members);
    const isHealthy = replicas.current.hasQuorum && !this.searchList.error;
    if (isHealthy && this.actionError?.isOutage) this.actionError = null;
    if (isHealthy && this.shell.main.querySelector("[data-outage]")) this.shell.render();
    if (!this.source && !this.pendingGraphId) this.loadRoutedGraph();
    this.searchesPage.update();
    this.changesPage.update();
    this.statusBar.render();
    return this.sitesPage.update(cluster);
  }

  /** The style sheet and the list of searches hide the controls that the role would be refused. */
  async loadIdentity() {
    if (this.searchesPage.identity || !replicas.current.hasQuorum) return;
    const identity = await getJson("v1/identity", {}, POLL_TIMEOUT_MS).catch(() => null);
    if (!identity || this.session.signal.aborted) return;
    this.searchesPage.identity = identity;
    document.body.dataset.role = identity.role;
  }

  /** The user's studies are read once, and again when the cluster starts or stops refusing this one. */
  async refreshStudies() {
    const { error } = this.searchList;
    const isOutdated = study.isRefused() ? !error : error?.status === 403;
    if ((study.permittedNames && !isOutdated) || !replicas.current.hasQuorum) return;
    const studies = await getJson("v1/studies", {}, POLL_TIMEOUT_MS).catch(() => null);
    if (studies && !this.session.signal.aborted) study.setPermittedNames(studies.map(({ name }) => name));
  }

  followRoute() {
    const isShown = this.source !== null && this.source.searchId === readRoute().graphId;
    if (isShown) this.cancelGraphRequest();
    else {
      this.setSource(null);
      this.loadRoutedGraph();
    }
    this.render();
  }

  setSource(source) {
    this.source = source;
    this.loadError = null;
    this.shell.setSource(source);
  }

  cancelGraphRequest() {
    Object.assign(this, { graphRequest: null, pendingGraphId: null });
  }

  /** Return the source, or null if a navigation or another request has superseded this one. */
  async requestGraph(searchId) {
    const request = (this.graphRequest = loadGraphSource(searchId, (action) => this.runAction(action)));
    this.pendingGraphId = searchId;
    await request.catch(() => null);
    if (this.graphRequest !== request) return null;
    this.pendingGraphId = null;
    return request;
  }

  async loadRoutedGraph() {
    try {
      const source = await this.requestGraph(readRoute().graphId ?? LATEST);
      if (!source) return;
      history.replaceState(null, "", formatRoute({ graphId: source.searchId }));
      this.setSource(source);
      this.render();
    } catch (error) {
      this.loadError = error;
      this.renderPlaceholder();
      this.statusBar.render();
    }
  }

  /** The URL changes only once the graph is loaded, so a failure leaves the page as it was. */
  async openGraph(searchId, page = readRoute().page) {
    const request = this.requestGraph(searchId).then(
      (source) => {
        if (!source) return;
        this.setSource(source);
        const { names } = readRoute();
        const hasNames = names.every((name) => !name || source.view.nodes.some((node) => node.name === name));
        this.shell.navigate({ page, graphId: source.searchId, names: hasNames ? names : [] });
      },
      (error) => {
        error.message = `Graph ${searchId} could not be opened. ${error.message}`;
        throw error;
      },
    );
    this.statusBar.render();
    await this.runAction(request);
  }

  /** `action` is a promise, which may resolve to a list of warnings. */
  async runAction(action) {
    [this.actionError, this.actionWarnings] = await action.then(
      (warnings) => [null, warnings ?? []],
      (error) => [error, []],
    );
    this.statusBar.render();
  }

  createPlaceholder() {
    if (!this.loadError) return createParagraph("Loading the graph…", "muted");
    const { graphId } = readRoute();
    const action = createButton("Go to searches", () => this.shell.navigate({ page: "searches" }));
    if ((graphId ?? LATEST) === LATEST && this.loadError.status === 404) {
      const text =
        "A graph appears here when an official search is published. Searches lists exploratory ones.";
      return createCard("No official graph", createParagraph(text, "muted"), action);
    }
    const title = `Graph ${graphId ?? LATEST} could not be opened`;
    return createCard(title, createParagraph(this.loadError.message, "error"), action);
  }

  renderPlaceholder() {
    updateChildren(this.shell.placeholder, this.createPlaceholder());
  }

  render() {
    this.renderPlaceholder();
    this.shell.render();
    this.statusBar.render();
  }
}

for (;;) {
  if (!hasToken()) await signIn();
  await new App().run();
}
