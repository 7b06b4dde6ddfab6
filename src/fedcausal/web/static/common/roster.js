import { createCard, parseHtml } from "./dom.js";

export function createRosterCard(view) {
  return createCard("Roster of this graph", parseHtml(view.roster_html));
}
