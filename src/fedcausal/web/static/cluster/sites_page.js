import {
  createBadge,
  createCard,
  createElement,
  createName,
  createParagraph,
  createTable,
  setChildren,
  updateChildren,
} from "../common/dom.js";
import { formatCount, formatTime } from "../common/format.js";
import { createRosterCard } from "../common/roster.js";
import { getJson, POLL_TIMEOUT_MS } from "./api.js";
import { study } from "./study.js";

function createBudgetMeter({ spent_rho: spent, lifetime_rho: limit }) {
  if (limit === null) return "";
  return [createElement("progress", { max: limit, value: spent }), `${spent.toFixed(3)} of ${limit}`];
}

function createSiteHealthCard(sites) {
  const rows = sites.map((site) => [
    createName(site.name),
    createBadge(site.state),
    // `changed_at` is the last change of the connection, which does not date any other state.
    site.changed_at !== null && ["online", "offline"].includes(site.state) ? formatTime(site.changed_at) : "",
    createBudgetMeter(site),
    formatCount(site.ledger_entry_count),
  ]);
  const onlineCount = sites.filter((site) => site.state === "online").length;
  return createCard(
    "Sites now",
    createParagraph(
      `${onlineCount} of ${sites.length} are online. A site that has answered may go offline.`,
      "muted",
    ),
    createTable(["Site", "State", "Since", "Privacy budget spent (rho)", "Ledger entries"], rows),
  );
}

function createClusterCard(cluster) {
  const rows = cluster.members.map((member) => [
    member.replica_id,
    member.is_reachable ? createBadge("online") : createBadge("offline"),
    member.replica_id === cluster.leader_id ? "leader" : "",
    createElement("a", { href: study.formatUrl(member.url), "data-key": member.replica_id }, member.url),
  ]);
  return createCard(
    "Coordinator replicas",
    cluster.is_degraded && createParagraph(`Degraded: ${cluster.detail}`, "error"),
    createTable(["Replica", "State", "Role", "Address"], rows),
  );
}

export class SitesPage {
  constructor() {
    this.cluster = null;
    this.health = createElement("div");
    this.roster = createElement("div");
    this.element = createElement("div", {}, this.health, this.roster);
  }

  /** `view` is undefined without a graph. */
  show(view) {
    setChildren(this.roster, view && createRosterCard(view));
    if (!this.element.isConnected)
      setChildren(this.health, createCard("Sites now", createParagraph("Loading…", "muted")));
    this.renderHealth();
    return this.element;
  }

  /** `cluster` is null if no replica responded. */
  async update(cluster) {
    this.cluster = cluster;
    if (this.element.isConnected) await this.renderHealth();
  }

  async renderHealth() {
    const sitesCard = await getJson("v1/sites", {}, POLL_TIMEOUT_MS).then(createSiteHealthCard, (error) =>
      createCard(
        "Sites now",
        createParagraph(`The state of the sites is unknown. ${error.message}`, "muted"),
      ),
    );
    updateChildren(this.health, sitesCard, this.cluster && createClusterCard(this.cluster));
  }
}
