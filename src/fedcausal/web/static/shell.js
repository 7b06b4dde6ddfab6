import { createElement, setChildren } from "./dom.js";
import { createEdgesPage } from "./edges_page.js";
import { GraphPage } from "./graph_page.js";
import { createEdgeIcon } from "./marks.js";

/**
 * The header and the pages that the app and the report share. The URL fragment holds the page and the
 * selection, so the browser's back button and links work.
 */
export class Shell {
  /** `otherPages` maps a tab's name to a function that returns its content. */
  constructor(otherPages) {
    this.pages = { graph: null, edges: () => this.createEdges(), ...otherPages };
    this.source = null;
    this.placeholder = "Loading…";
    this.tabs = createElement("nav");
    this.status = createElement("div", { class: "status" });
    this.banners = createElement("div", { role: "status" });
    this.main = createElement("main");
    const brand = createElement("h1", {}, createEdgeIcon("partial"), "fedcausal");
    setChildren(
      document.body,
      createElement("header", {}, brand, this.tabs, this.status),
      this.banners,
      this.main,
    );
    this.select = (names) => this.navigate("graph", names);
    addEventListener("popstate", () => this.render());
  }

  /** `source` has `view`, `explainPair(x, y)` and `getStability()`. */
  setSource(source) {
    this.graphPage?.destroy();
    this.source = source;
    this.graphPage = new GraphPage(source, this.select);
    this.render();
  }

  getPageName() {
    const name = new URLSearchParams(location.hash.slice(1)).get("page");
    return Object.hasOwn(this.pages, name) ? name : "graph";
  }

  navigate(page, selection = []) {
    history.pushState(
      null,
      "",
      `#${new URLSearchParams([["page", page], ...selection.map((name) => ["v", name])])}`,
    );
    this.render();
  }

  createEdges() {
    return this.source ? createEdgesPage(this.source, this.select) : this.placeholder;
  }

  render() {
    const pageName = this.getPageName();
    const createTab = (name) =>
      createElement("a", { href: `#page=${name}`, "aria-current": name === pageName && "page" }, name);
    setChildren(this.tabs, Object.keys(this.pages).map(createTab));
    if (pageName === "graph" && this.source) {
      if (!this.graphPage.element.isConnected) setChildren(this.main, this.graphPage.element);
      this.graphPage.show(new URLSearchParams(location.hash.slice(1)).getAll("v"));
    } else {
      setChildren(
        this.main,
        createElement("div", { class: "page" }, this.pages[pageName]?.() ?? this.placeholder),
      );
    }
  }
}
