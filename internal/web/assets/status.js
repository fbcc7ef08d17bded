// The admin's view of the cluster.
import { call } from "./api.js";
import { button, count, duration, h, milliseconds, size, tableOf } from "./dom.js";
import { retryView, searchURL, treeURL } from "./links.js";
import { damageNotice, notice, staleNotice } from "./notices.js";

/** @typedef {import("./dom.js").Child} Child */

/** @type {import("./main.js").View} */
export async function statusView({ signal }) {
  /** @type {API.Status} */
  const status = JSON.parse((await call("status", { signal })).body);
  const { shards, lag } = status;
  const machines = status.machines.toSorted((a, b) => Number(a.up) - Number(b.up) || a.name.localeCompare(b.name, "en", { numeric: true }));
  // Shards report their own sizes, so one that is down adds nothing.
  const partly = shards.serving < shards.total;
  const short = status.machines.filter((machine) => machine.waits_for_room);
  const atLeast = partly ? "at least " : "";
  const content = h("div", { class: "status" },
    h("div", { class: "bar" }, h("h1", {}, "Status"), button("Refresh", "", retryView)),
    partly &&
      notice("warning", `${count(shards.total - shards.serving, "shard is", "shards are")} not serving`, "Searches leave them out, and say so. The sizes below lack them too."),
    shards.replicated < shards.serving &&
      notice("warning", `${count(shards.serving - shards.replicated, "shard lacks", "shards lack")} a replica`, "Searches are whole, but may not be if another machine fails."),
    status.audit_failing && notice("warning", "The audit log can't be written", "So this gateway refuses all reads. Its own log has the cause."),
    status.outage && notice("warning", "Over half of the machines are down", "Nothing is rebuilt meanwhile. Start them, or run spur drain for those that are gone."),
    !!shards.without_room && notice("warning", `No machine has room to rebuild ${count(shards.without_room, "shard")}`, "Start those that are down. Add machines or disk if none is."),
    short.length > 0 && notice("warning", `Work waits for room on ${count(short.length, "disk")}, such as ${short[0].name}'s`, "Run spur status to see what would end the wait."),
    !!shards.postponed_changes && notice("info", `New readers of ${count(shards.postponed_changes, "repository", "repositories")} wait for room`, "That takes some minutes. Add disk to avoid it."),
    status.repairing > 0 && notice("info", `Writing new checkpoints for ${count(status.repairing, "damaged copy", "damaged copies")}`),
    status.reindexing && notice("info", "Indexing an earlier release's data again", `${size(status.reindex_bytes)} is left.`),
    status.damaged_repos > 0 && damageNotice(status.damaged ?? [], status.damaged_repos),
    !!status.stale && staleNotice(status.stale),
    !!status.lease && status.lease.seconds_left < status.lease.ttl_seconds / 2 && notice("warning",
      status.lease.seconds_left > 0 ? "Over half of the lease on permissions has passed" : "The lease on permissions has ended, so the code host's users can't search",
      `They were last copied from ${status.lease.host} at ${status.lease.copied_at}. Check spur sync --permissions.`),
    status.backup_follower?.behind && notice("warning", "The backup is falling behind", `It lacks up to ${status.backup_follower.lag_seconds} seconds of writes.`),
    status.backup_stale && notice("warning", "No backup has succeeded for over a day", `The newest is from ${status.last_backup}.`),
    !!shards.split && notice("info", `Growing from ${number(shards.total)} to ${count(shards.target, "shard")}`, splitProgress(shards.split)),
    !!shards.advised && notice("warning", `The largest shard holds ${size(shards.largest_bytes)}`, `Searches slow down past 10 GB. Run: spur resize --shards ${shards.advised}`),
    h("dl", { class: "tiles" },
      tile("Shards serving", `${number(shards.serving)} of ${number(shards.total)}`, `${number(shards.replicated)} on all replicas, ${number(shards.merging)} merging`),
      tile("Repositories", number(status.repos), atLeast + count(status.blobs, "distinct file")),
      tile("Unique content", atLeast + size(status.content_bytes), `stored in ${atLeast}${size(status.index_bytes)}, with its index`),
      tile("Pushes waiting", number(status.pending_pushes), lag.repos > 0 ? `the oldest for ${duration(lag.max_seconds)}` : "none for over 10 s")),
    table("Machines", "No shard process has joined.", ["Process", "State", "Shards serving", "Machine", "Address", "Version", "Zone", "Weight"],
      machines.map((m) => [m.name, state(m), `${m.serving} of ${m.shards}`, m.machine, h("code", {}, m.address), m.version, m.zone ?? "", number(m.weight)])),
    !!status.zones && table("Zones", "", ["Zone", "Processes up", "Shards missing without it"],
      status.zones.map((zone) => [zone.name || "none given", `${zone.up} of ${zone.processes}`, zone.up === 0 ? "It is down" : zone.name && number(zone.serves_alone)])),
    table("Other processes", "", ["Process", "Version"], [["This gateway", status.version], ["The catalog's leader", status.log.leader_version]]),
    table("The log", "No member of etcd is known.", ["Member of etcd", "State"],
      status.etcd.map((member) => [h("code", {}, member.address), member.state.replace("_", " ")])),
    table("Hosts that must not be stopped", "Any one host may be stopped.", ["Host", "Why"], status.needed_hosts.map(({ host, reason }) => [host, reason])),
    table("Lag", "No push has waited for over 10 s.", ["Repository", "Behind by"],
      lag.behind.map(({ repo, seconds }) => [h("a", { href: treeURL({ repo, bytes: "" }) }, repo), duration(seconds)])),
    !!status.syncs && table("Syncs in trouble", "", ["Sync", "Source", "Stale", "Last report", "Errors"],
      status.syncs.map((sync) => [h("code", {}, sync.name), sync.source, `${number(sync.stale_repos)} of ${number(sync.repos)}`,
        new Date(sync.last_report).toLocaleString("en"),
        syncTrouble(sync)])),
    table("Slowest recent queries", "This gateway has had no searches lately.", ["Query", "Took", "Caller", "Work", "Slowest process"],
      (status.slow_queries ?? []).map(({ query, took_ms, caller, work }) =>
        [h("a", { href: searchURL(query) }, h("code", {}, query)), milliseconds(took_ms), caller, milliseconds(work.total_ms),
          work.slowest_process && `${work.slowest_process}, ${milliseconds(work.slowest_ms)}`])));
  return { title: "Status", content };
}

const number = (/** @type {number} */ n) => n.toLocaleString("en");

const splitObstacles = {
  repair: "It waits until no repository is damaged or has been for --snapshot-age, and no checkpoint is being repaired.",
  replicas: "It waits for a replica that is down or is being moved.",
  room: "It waits for free space. Add machines or disk.",
  requests: "It waits for an export or another long request to end.",
  checkpoint: "It waits for a checkpoint that can't be stored. Check the machines' disks, and that they reach the store.",
};

/** @param {NonNullable<API.Status["shards"]["split"]>} split */
function splitProgress({ shards, done, seconds_left, waits_for }) {
  const progress = `${Math.floor(100 * done)}% is done, and ${count(shards, "shard is", "shards are")} splitting.`;
  if (waits_for) return `${progress} ${splitObstacles[waits_for]}`;
  return seconds_left > 0 ? `${progress} About ${duration(seconds_left)} is left.` : progress;
}

/** @param {NonNullable<API.Status["syncs"]>[number]} sync */
function syncTrouble({ error, failing }) {
  if (!error && failing.length === 0) return "It has stopped reporting. Check that spur sync runs.";
  return h("div", {}, error, ...failing.map((failure) => h("div", {}, `${failure.repo}: ${failure.error ?? "its check is overdue"}`)));
}

/** @param {API.Status["machines"][number]} machine */
function state({ up, draining, serving, shards }) {
  if (!up) return h("span", { class: "state down" }, "down");
  if (draining || serving < shards) return h("span", { class: "state busy" }, draining ? "draining" : "catching up");
  return h("span", { class: "state" }, "up");
}

/** @type {(label: string, value: string, detail: string) => HTMLElement} */
const tile = (label, value, detail) => h("div", { class: "card" }, h("dt", {}, label), h("dd", {}, h("b", {}, value), detail));

/**
 * @param {string} title
 * @param {string} ifEmpty
 * @param {string[]} columns
 * @param {Child[][]} rows
 */
function table(title, ifEmpty, columns, rows) {
  return h("section", {}, h("h2", {}, title), h("div", { class: "card" }, rows.length > 0 ? tableOf(columns, rows) : h("p", {}, ifEmpty)));
}
