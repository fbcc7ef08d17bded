// Reads an export that has been downloaded.

/**
 * Takes it a piece at a time, since it may be longer than a string can be.
 * @param {Blob} jsonLines
 * @param {AbortSignal} signal
 * @param {(file: API.ExportFile) => unknown} visit
 */
export async function eachFile(jsonLines, signal, visit) {
  const reader = jsonLines.stream().pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    signal.throwIfAborted();
    const lines = piece.value.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop() ?? "";
    for (const entry of lines.map((line) => JSON.parse(line))) {
      if (!entry.done) visit(entry);
    }
  }
}
