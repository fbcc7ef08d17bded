// Turns an export into CSV, with a row for each matching line. internal/cli/csv.go writes the same columns.
import { hostURL, toBytes } from "./links.js";

// The byte-order mark tells Excel that the file is UTF-8.
const headings = "\uFEFFrepo,path,line,text,commit,url\n";

// What starts as a formula or an escaped cell does, and what holds only a number or a date.
const notPlainText = /^\s*[-=+@'＝＋－＠]|^(?=\D*\d)[\d\s.,:/%$()eE+-]*$/;

/** @param {string} text */
const textCell = (text) => (notPlainText.test(text) ? `'${text}` : text);

/** @param {string} cell */
const quoted = (cell) => (/[",\r\n]|^\s/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell);

/** @param {API.ExportFile} file */
function rowsOf({ repo, path, path_base64, commit, lines, web_url }) {
  const place = { repo, commit, bytes: toBytes(path, path_base64) };
  // A match on the path alone has no lines.
  return (lines.length > 0 ? lines : [{ number: 0, text: "" }]).map(({ number, text }) => {
    const cells = [textCell(repo), textCell(path), `${number || ""}`, textCell(text), textCell(commit), hostURL(web_url, place, number)];
    return `${cells.map(quoted).join(",")}\n`;
  }).join("");
}

/**
 * Reads the export a piece at a time, since it may be longer than a string can be.
 * @param {Blob} jsonLines
 * @param {AbortSignal} signal
 */
export async function toCSV(jsonLines, signal) {
  const parts = [new Blob([headings])];
  const reader = jsonLines.stream().pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    signal.throwIfAborted();
    const lines = piece.value.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop() ?? "";
    parts.push(new Blob(lines.map((line) => JSON.parse(line)).filter((file) => !file.done).map(rowsOf)));
  }
  return new Blob(parts, { type: "text/csv" });
}
