// Downloads every match of a query. Only an export's last line says whether it is whole,
// so the page reads all of it before it saves any.
import { apiURL, atOrAfter, open, Refusal, unavailable } from "./api.js";
import { toCSV } from "./csv.js";
import { button, count, fill, h, size, tableOf } from "./dom.js";
import { eachFile } from "./jsonl.js";
import { coverageNotices, gapsOf, notice, refusalNotice } from "./notices.js";
import { checkSession } from "./session.js";

// Far more than a closing line takes.
const tailBytes = 1 << 20;
const newline = 0x0a;
// A count of lines lists those with the most, and adds up the rest.
const reposListed = 20;

/** @typedef {"jsonl" | "csv" | "count"} Format what becomes of an export: a file of one of two kinds, or a count of its lines */

const exportWords = { busy: "Exporting", wait: "The file is saved once it has all arrived. ", cancelled: "The export was cancelled", failed: "The export failed, and nothing was saved" };
const countWords = { busy: "Counting lines", wait: "That reads every match. ", cancelled: "The count was cancelled", failed: "The lines couldn't be counted" };

/**
 * @typedef {object} Exporter
 * @property {(label: string, style: string, format?: Format) => HTMLElement} link makes a control that starts the export
 * @property {HTMLElement} report shows its progress and outcome
 */

/**
 * The exports that are under way.
 * @type {Set<{format: Format, query: string, report: HTMLElement, stop: AbortController}>}
 */
const running = new Set();

/** Ends every export, so that none saves anything. */
export function cancelExports() {
  for (const { stop, report } of running) {
    stop.abort();
    report.remove();
  }
  running.clear();
}

/** Is called when a view is left. A count is only for its view, and ends. It returns the reports of the downloads, which go on. */
export function leaveExports() {
  const jobs = [...running];
  for (const { stop } of jobs.filter(({ format }) => format === "count")) stop.abort();
  return jobs.filter(({ format }) => format !== "count")
    .map(({ query, report }) => h("section", { class: "earlier" }, h("h2", {}, "The export of ", h("code", {}, query)), report));
}

const expiredNotice = () => notice("warning", "This is of the newest commits", "The results that were shown have expired, so it may differ from them.");

const withoutRowNotice = (/** @type {number} */ files) =>
  notice("info", `It has no row for ${count(files, "file")} that matched by path alone`, "Each row is a matching line. Export all has every file.");

/**
 * @param {string} query
 * @param {string} snapshot that of the query's results, or "" if it has none
 * @param {import("./session.js").Session} session
 * @returns {Exporter}
 */
export function exporter(query, snapshot, session) {
  const url = apiURL(`export?${new URLSearchParams({ q: query })}`);
  const report = h("div", { class: "export", tabindex: "-1" });
  /** @type {HTMLElement[]} */
  const controls = [];
  // They share one report, so all are busy while one runs.
  const setBusy = (/** @type {boolean} */ busy) => {
    for (const control of controls) control.ariaDisabled = busy ? "true" : null;
  };

  /** @param {Format} format */
  const run = async (format) => {
    if ([...running].some((job) => job.report === report)) return report.focus();
    const retry = () => run(format);
    const stop = new AbortController();
    const job = { format, query, report, stop };
    running.add(job);
    const progress = h("span", { "aria-hidden": "true" });
    const words = format === "count" ? countWords : exportWords;
    fill(report, notice("info", words.busy, words.wait, progress, button("Cancel", "link", () => stop.abort())));
    report.focus();
    setBusy(true);
    // An export with few matches may send nothing for minutes, so the time is shown too.
    const began = Date.now();
    let arrived = 0;
    const showProgress = (bytes = arrived) => {
      arrived = bytes;
      fill(progress, `${bytes > 0 ? `${size(bytes)} so far` : "No match yet"}, after ${Math.round((Date.now() - began) / 1000)} s. `);
    };
    const clock = setInterval(showProgress, 1000);
    try {
      const { answer: { file, closing }, expired } = await atOrAfter(snapshot, (at) =>
        download(`${url}&${new URLSearchParams({ snapshot: at })}`, stop.signal, showProgress));
      const name = gapsOf(closing).length > 0 ? `spur-export-incomplete.${format}` : `spur-export.${format}`;
      const csv = format === "csv" ? await toCSV(file, stop.signal) : undefined;
      if (format !== "count") await save(csv?.sheet ?? file, name, stop.signal);
      const outcome = format === "count" ? await linesNotice(file, closing, stop.signal) : savedNotice(closing, name, session);
      fill(outcome, ...outcome.children, expired && expiredNotice(), !!csv?.withoutRow && withoutRowNotice(csv.withoutRow), ...coverageNotices(closing, "export", retry));
      fill(report, outcome);
    } catch (error) {
      fill(report, stop.signal.aborted ? notice("info", words.cancelled, "Nothing was saved.") : refusalNotice(error, { retry, title: words.failed }));
    } finally {
      clearInterval(clock);
      setBusy(false);
      running.delete(job);
    }
  };

  /** @type {Exporter["link"]} */
  const newControl = (label, style, format = "jsonl") => {
    if (format === "count") return Object.assign(button(label, style, () => run(format)), { title: "Count every matching line" });
    if (format === "csv") return Object.assign(button(label, style, () => run(format)), { title: "Download every matching line, for a spreadsheet" });
    const element = h("a", { class: style, href: url, download: "spur-export.jsonl", title: "Download every match as JSON Lines" }, label);
    element.addEventListener("click", (event) => {
      event.preventDefault();
      run(format);
    });
    return element;
  };

  /** @type {Exporter["link"]} */
  const link = (label, style, format) => {
    const control = newControl(label, style, format);
    controls.push(control);
    return control;
  };
  return { link, report };
}

/**
 * Resumes the export each time that the server ends a request at its deadline. The file has one closing line.
 * @param {string} url
 * @param {AbortSignal} signal
 * @param {(bytes: number) => void} onProgress
 * @returns {Promise<{file: Blob, closing: API.ExportDone}>}
 */
async function download(url, signal, onProgress) {
  let file = new Blob();
  let files = 0;
  for (let next = url; ;) {
    const { lines, closing } = await downloadPart(next, signal, file.size, onProgress);
    file = new Blob([file, lines]);
    files += closing.files;
    if (!closing.cursor) {
      closing.files = files;
      return { file: new Blob([file, `${JSON.stringify(closing)}\n`], { type: "application/x-ndjson" }), closing };
    }
    next = `${url}&${new URLSearchParams({ cursor: closing.cursor })}`;
  }
}

/**
 * @param {string} url
 * @param {AbortSignal} signal
 * @param {number} bytes how many have arrived before
 * @param {(bytes: number) => void} onProgress
 * @returns {Promise<{lines: Blob, closing: API.ExportDone}>}
 */
async function downloadPart(url, signal, bytes, onProgress) {
  const response = await open(url, { signal });
  const counter = new TransformStream({
    transform(/** @type {Uint8Array} */ chunk, output) {
      bytes += chunk.length;
      onProgress(bytes);
      output.enqueue(chunk);
    },
  });
  let lines, last;
  try {
    const body = await new Response(response.body?.pipeThrough(counter)).blob();
    const tail = new Uint8Array(await body.slice(-tailBytes).arrayBuffer());
    const lastLine = tail.subarray(tail.lastIndexOf(newline, -2) + 1);
    last = JSON.parse(new TextDecoder().decode(lastLine));
    lines = body.slice(0, body.size - lastLine.length);
  } catch {
    // The connection broke, or the last line is half of one.
  }
  if (last?.error) throw new Refusal(last.error);
  if (!lines || !last?.done) throw unavailable(`It was cut off after ${size(bytes)}.`, "Check your connection, then try again.");
  return { lines, closing: last };
}

/**
 * @param {Blob} file
 * @param {string} name
 * @param {AbortSignal} signal
 */
async function save(file, name, signal) {
  // The session may have ended with no word to this tab. Finding that out cancels the export.
  await checkSession();
  signal.throwIfAborted();
  const href = URL.createObjectURL(file);
  h("a", { href, download: name }).click();
  // The browser doesn't say when it has begun to read the file.
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * @param {API.ExportDone} closing
 * @param {string} name
 * @param {import("./session.js").Session} session
 */
function savedNotice(closing, name, session) {
  const saved = `${name} lists ${count(closing.files, "file")}${session.name ? "" : ", from public repositories only"}.`;
  return gapsOf(closing).length > 0 ? notice("warning", "The export is incomplete", saved) : notice("info", "The export is saved", saved);
}

/**
 * @param {Blob} jsonLines
 * @param {API.ExportDone} closing
 * @param {AbortSignal} signal
 */
async function linesNotice(jsonLines, closing, signal) {
  let lines = 0;
  /** @type {Map<string, number>} */
  const byRepo = new Map();
  await eachFile(jsonLines, signal, (file) => {
    lines += file.lines.length;
    byRepo.set(file.repo, (byRepo.get(file.repo) ?? 0) + file.lines.length);
  });
  const total = `${count(lines, "matching line")} in ${count(closing.files, "file")}`;
  const whole = gapsOf(closing).length === 0;
  const element = notice(whole ? "info" : "warning", whole ? total : `At least ${total}`, "Each copy of a file counts.");
  if (byRepo.size > 1) element.append(linesTable(byRepo));
  return element;
}

/** @param {Map<string, number>} byRepo */
function linesTable(byRepo) {
  const rows = [...byRepo].sort(([a, linesOfA], [b, linesOfB]) => linesOfB - linesOfA || a.localeCompare(b));
  const others = rows.splice(reposListed);
  const cells = (/** @type {typeof rows} */ some) => some.map(([repo, lines]) => [repo, lines.toLocaleString("en")]);
  const showAll = button(count(others.length, "other"), "link", () => table.replaceWith(tableOf(columns, cells([...rows, ...others]))));
  const rest = others.length > 0 ? [[showAll, others.reduce((sum, [, lines]) => sum + lines, 0).toLocaleString("en")]] : [];
  const columns = ["Repository", "Lines"];
  const table = tableOf(columns, [...cells(rows), ...rest]);
  return table;
}
