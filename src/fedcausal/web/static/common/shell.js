import { EdgesPage } from "../graph/edges_page.js";
import { GraphPage } from "../graph/graph_page.js";
import { createElement, recoverFocus, setChildren, updateChildren } from "./dom.js";
import { createEdgeIcon } from "./marks.js";
import { formatRoute, readRoute } from "./route.js";

/** The header and the pages that the app and the report share. */
export class Shell {
  /** `otherPages` maps a tab's name to a function that returns its content, or nothing without a graph. */
  constructor(otherPages, onNavigate = () => this.render()) {
    this.pages = { graph: () => null, edges: () => this.edgesPage?.show(), ...otherPages };
    Object.assign(this, { onNavigate, graphPage: null, edgesPage: null, shownPageName: null });
    this.scrollPositions = new Map();
    this.placeholder = createElement("div", {}, "Loading…");
    this.tabs = createElement("nav");
    this.status = createElement("div", { class: "status" });
    this.banners = createElement("div", { class: "banners", role: "status" });
    this.main = createElement("main", { tabindex: -1 });
    const brand = createElement("h1", {}, createEdgeIcon("partial"), "fedcausal");
    const header = createElement("header", {}, brand, this.tabs, this.status);
    setChildren(document.body, header, this.banners, this.main);
    this.selectNames = (names) => this.navigate({ page: "graph", names });
    addEventListener("popstate", onNavigate);
  }

  destroy() {
    removeEventListener("popstate", this.onNavigate);
    this.setSource(null);
  }

  /**
   * `source` is null, or has `view`, `getDossier(x, y)`, `getStability()` and,
   * optionally, `downloadDossier(x, y)`. Call `render` next.
   */
  setSource(source) {
    this.graphPage?.destroy();
    this.graphPage = source && new GraphPage(source, this.selectNames);
    this.edgesPage = source && new EdgesPage(source, this.selectNames);
  }

  getPageName() {
    const { page } = readRoute();
    return Object.hasOwn(this.pages, page) ? page : "graph";
  }

  navigate(routeChanges) {
    const fragment = formatRoute(routeChanges);
    if (fragment !== location.hash) history.pushState(null, "", fragment);
    this.onNavigate();
  }

  render() {
    const pageName = this.getPageName();
    const createTab = (page) => {
      const href = formatRoute({ page });
      return createElement(
        "a",
        { href, "data-key": page, "aria-current": page === pageName && "page" },
        page,
      );
    };
    updateChildren(this.tabs, Object.keys(this.pages).map(createTab));
    this.scrollPositions.set(this.shownPageName, this.main.scrollTop);
    if (pageName === "graph" && this.graphPage) {
      if (!this.graphPage.element.isConnected) setChildren(this.main, this.graphPage.element);
      this.graphPage.show(readRoute().names);
    } else {
      const content = this.pages[pageName]() ?? this.placeholder;
      if (!content.isConnected) setChildren(this.main, createElement("div", { class: "page" }, content));
      this.main.scrollTop = this.scrollPositions.get(pageName) ?? 0;
      if (pageName === "edges") this.edgesPage?.restoreFocus();
      recoverFocus(this.main);
    }
    this.shownPageName = pageName;
  }
}
