// Turns an export into CSV, with a row for each matching line, by repository and path. internal/cli/csv.go writes the same.
import { eachFile } from "./jsonl.js";
import { hostURL, toBytes } from "./links.js";
import { commitURL, isPatch } from "./patches.js";

// The byte-order mark tells Excel that the file is UTF-8.
const headings = "\uFEFFrepo,path,line,text,commit,url";
const patchHeadings = ",change,date,mainline";

// What starts as a formula or an escaped cell does, and what holds only a number or a date.
const notPlainText = /^[\s"]*[-=+@＝＋－＠]|^\s*'|^(?=\D*\d)[\d\s.,:/%$()eE+-]*$/;
// A formula that would start a cell in a spreadsheet that splits at semicolons or tabs. Such a one ignores our quotes.
const innerFormula = /([;\t])([\p{Z}"]*[-=+@＝＋－＠])/gu;
// A line break would start a row there, and the other marks reorder text.
const controls = /(?!\t)[\p{Cc}\p{Bidi_Control}]/gu;

/** @param {string} control */
function spellOut(control) {
  const code = control.charCodeAt(0);
  return code < 0x20 ? `\\x${code.toString(16).padStart(2, "0")}` : `\\u${code.toString(16).padStart(4, "0")}`;
}

/** @param {string} text */
function textCell(text) {
  const safe = text.replace(controls, spellOut);
  const cell = (notPlainText.test(safe) ? `'${safe}` : safe).replace(innerFormula, "$1'$2");
  return /[",;\t]|^\p{Z}/u.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell;
}

/** @param {API.ExportFile} file */
function rowsOf(file) {
  const { repo, path, path_base64, commit, lines, web_url } = file;
  const place = { repo, commit, bytes: toBytes(path, path_base64) };
  // A match on the path alone has no lines.
  return (lines.length > 0 ? lines : [{ sign: undefined, number: 0, text: "", offset: 0, truncated: false }]).map(({ sign, number, text, offset, truncated }) => {
    const shown = `${offset > 0 ? "…" : ""}${text}${truncated ? "…" : ""}`;
    const link = isPatch(file) ? commitURL(web_url, file) : hostURL(web_url, place, number);
    const cells = [textCell(repo), textCell(path), `${number || ""}`, textCell(shown), textCell(commit), textCell(link)];
    if (isPatch(file)) cells.push(sign ? { "+": "added", "-": "removed" }[sign] : "", file.date ?? "", `${file.mainline}`);
    return `${cells.join(",")}\n`;
  }).join("");
}

/**
 * Files that matched by path alone get rows only if no file has a matching line. Otherwise they are counted in withoutRow.
 * @param {Blob} jsonLines
 * @param {AbortSignal} signal
 */
export async function toCSV(jsonLines, signal) {
  /** @type {{repo: string, path: string, when: string, hasLines: boolean, rows: Uint8Array<ArrayBuffer>}[]} */
  const files = [];
  const encoder = new TextEncoder();
  let hasPatches = false;
  await eachFile(jsonLines, signal, (file) => {
    hasPatches = isPatch(file);
    files.push({ repo: file.repo, path: file.path, when: `${file.date}${file.commit}`, hasLines: file.lines.length > 0, rows: encoder.encode(rowsOf(file)) });
  });
  files.sort((a, b) => compare(a.repo, b.repo) || compare(a.path, b.path) || compare(a.when, b.when));
  const withLines = files.filter(({ hasLines }) => hasLines);
  const listed = withLines.length > 0 ? withLines : files;
  return { sheet: new Blob([headings, hasPatches ? patchHeadings : "", "\n", ...listed.map(({ rows }) => rows)], { type: "text/csv" }), withoutRow: files.length - listed.length };
}

/** @type {(a: string, b: string) => number} */
const compare = (a, b) => Number(a > b) - Number(a < b);
