import {
  createBadge,
  createCard,
  createElement,
  createParagraph,
  createTable,
  formatCount,
  formatTime,
} from "./dom.js";

export function createRosterCard(view) {
  const maxCount = Math.max(...view.sites.map((site) => site.noisy_record_count));
  const included = view.sites.map((site) => [
    site.name,
    createBadge("included", "published"),
    [
      createElement("progress", { max: maxCount, value: site.noisy_record_count }),
      formatCount(site.noisy_record_count),
    ],
    String(site.variable_count),
    String(site.cohort_count),
  ]);
  const excluded = view.excluded_sites.map((site) => [
    site.name,
    createBadge(`excluded: ${site.reason}`, "paused"),
    site.detail,
    "",
    "",
  ]);
  return createCard(
    "Roster of this graph",
    createParagraph(
      `Every test behind the graph uses roster ${view.roster_version}. Counts include privacy noise.`,
      "muted",
    ),
    createTable(["Site", "Status", "Records", "Variables", "Cohorts"], [...excluded, ...included]),
  );
}

function createBudgetMeter({ spent_rho: spent, lifetime_rho: limit }) {
  if (limit === null) return "";
  return [createElement("progress", { max: limit, value: spent }), `${spent.toFixed(3)} of ${limit}`];
}

export function createSiteHealthCard(sites) {
  const rows = sites.map((site) => [
    site.name,
    createBadge(site.state),
    site.changed_at === null ? "" : formatTime(site.changed_at),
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

export function createClusterCard(cluster) {
  const rows = cluster.members.map((member) => [
    member.replica_id,
    member.is_reachable ? createBadge("online") : createBadge("offline"),
    member.replica_id === cluster.leader_id ? "leader" : "",
    member.url,
  ]);
  return createCard(
    "Coordinator replicas",
    cluster.is_degraded && createParagraph(`Degraded: ${cluster.detail}`, "error"),
    createTable(["Replica", "State", "Role", "Address"], rows),
  );
}
