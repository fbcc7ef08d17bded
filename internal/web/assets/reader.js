// What stands around a file's lines: its tree, its outline, and the name that is being followed.
import { addKeys } from "./controls.js";
import { fill, h } from "./dom.js";
import { showFolders } from "./folders.js";
import { findDefinitions, isSameFile, nameSheet } from "./follow.js";
import { isPlainClick, placeOf } from "./links.js";
import { outlineSheet } from "./outline.js";
import { pane, reveal, sheet } from "./panes.js";
import { distanceFromSight, looksNameless, watchPointer, wordCursor } from "./pointing.js";
import { restoreFocus } from "./position.js";
import { latestOnly } from "./tasks.js";
import { highlighter, widened, wordsOf } from "./words.js";

/**
 * @typedef {import("./source.js").Source} Source
 * @typedef {import("./lines.js").FileLines} FileLines
 * @typedef {import("./words.js").Word} Word
 * @typedef {import("./position.js").Position} Position
 */

/**
 * @param {Source} source
 * @param {FileLines} lines
 * @param {AbortSignal} signal ends with the view
 */
export function fileReader(source, lines, signal) {
  const files = pane("files", "Files", () => showFolders(folders.body, source), signal);
  const folders = sheet("folders", h("h2", {}, "Files"), files.close);
  fill(files.element, folders.element);

  const symbols = pane("symbols", "Outline", () => outline.load(), signal);
  const outline = outlineSheet(source, symbols.close, signal);
  fill(symbols.element, outline.element);
  symbols.element.addEventListener("click", (event) => {
    const fragment = event.target instanceof Element && event.target.closest('a[href^="#"]')?.getAttribute("href");
    if (!fragment || !isPlainClick(event)) return;
    event.preventDefault();
    names.cursor.startAt(undefined);
    lines.jumpTo(fragment);
  });

  const names = nameFollower(source, lines, symbols, outline.element, signal);
  const filterOutline = () => {
    names.drop();
    symbols.open();
    outline.filter.focus({ preventScroll: true });
    outline.filter.select();
  };
  const escape = () => {
    if (document.activeElement === names.cursor.element) return names.cursor.element.blur();
    names.close();
    files.reset();
  };
  addKeys({ n: () => names.cursor.element.focus({ preventScroll: true }), o: filterOutline, Escape: escape }, signal);

  /**
   * Brings back the name that was followed, and the focus once the pane has its links.
   * @param {Position | undefined} position
   */
  const restore = async (position) => {
    const restored = names.showJumpedWith() ?? (position && names.restore(position));
    files.loadIfOpen();
    const loaded = symbols.loadIfOpen();
    await (restored ?? loaded);
    if (position && !signal.aborted && document.activeElement === document.body) reveal(restoreFocus(position));
  };

  return {
    toggles: [files.toggle, symbols.toggle],
    parts: [names.cursor.element, symbols.element, files.element],
    markLine: outline.mark, followed: names.position, restore,
  };
}

// The second click of a double click comes within this time.
const doubleClickMS = 350;

/**
 * The answer whose best match a click has just jumped to. The view of that place shows it, so that the others are at hand.
 * @type {import("./follow.js").Found | undefined}
 */
let jumpedWith;

/**
 * Shows a chosen word's definitions and uses in the outline's pane, in place of the outline.
 * @param {Source} source
 * @param {FileLines} lines
 * @param {import("./panes.js").Pane} symbols
 * @param {HTMLElement} outline
 * @param {AbortSignal} viewSignal
 */
function nameFollower(source, lines, symbols, outline, viewSignal) {
  const highlight = highlighter(lines, viewSignal);
  const beginSheet = latestOnly(viewSignal);
  const beginChoice = latestOnly(viewSignal);
  // A position holds only numbers, and this one tells whether the file is still the same.
  const blob = parseInt(source.blob?.slice(0, 12) ?? "", 16);
  /** @type {Word | undefined} */
  let followed;

  const drop = () => {
    beginChoice();
    if (!followed) return;
    beginSheet();
    followed = undefined;
    highlight("followed", []);
    fill(symbols.element, outline);
    reveal(outline.querySelector("[aria-current]"));
  };

  const close = () => {
    const byKeys = !!followed && !!symbols.element.querySelector(":focus-visible");
    drop();
    symbols.reset();
    if (byKeys) cursor.element.focus({ preventScroll: true });
  };

  /**
   * @param {Word} word
   * @param {Promise<import("./follow.js").Found>} [asked] if its definitions have been asked for already
   */
  const show = (word, asked) => {
    beginChoice();
    const signal = beginSheet();
    const shown = nameSheet(source, word, asked ?? findDefinitions(source, word, signal), { close, retry: () => showAndFocus(word), signal });
    followed = word;
    cursor.startAt(word);
    highlight("followed", [word]);
    fill(symbols.element, shown.element);
    symbols.open();
    const highlightUses = async () => {
      const [found, used] = await Promise.all([shown.defined, shown.used]);
      if (!found || signal.aborted) return;
      const uses = used.flatMap(({ number, offset, ranges }) => ranges.map(([start]) => ({ line: number, offset: offset + start, text: found.name })));
      highlight("followed", [word, widened(word, found.name), ...uses]);
    };
    const firstLink = () => /** @type {HTMLElement | null} */ (shown.element.querySelector(".stop"));
    return { ...shown, signal, firstLink, done: highlightUses() };
  };

  /** @param {Word} word */
  const showAndFocus = async (word) => {
    const { title, defined, firstLink } = show(word);
    title.focus({ preventScroll: true });
    await defined;
    if (document.activeElement === title) firstLink()?.focus({ preventScroll: true });
  };

  /** @type {(word: Word, click: MouseEvent) => Promise<void>} */
  const onClick = async (word, click) => {
    const choice = beginChoice();
    const asked = findDefinitions(source, word, viewSignal);
    const hasDefinitions = asked.then(({ definitions }) => definitions.length > 0, () => false);
    // A click on a comment or a keyword is seldom meant for it, so that opens nothing unless the colours prove wrong.
    if (looksNameless(click) && !(await hasDefinitions)) return;
    // A pane that opens moves the lines or covers them, which would spoil a double click.
    const byTouch = click instanceof PointerEvent && click.pointerType === "touch";
    const opens = symbols.element.hidden;
    if (opens && !byTouch) await new Promise((resolve) => setTimeout(resolve, doubleClickMS));
    if (choice.aborted || !getSelection()?.isCollapsed) return;

    const { defined, signal, element } = show(word, asked);
    if (opens) scrollBy(0, distanceFromSight(lines, word));
    if (!click.ctrlKey && !click.metaKey) return;
    // The notice of a newer commit is in the pane, so the reader must get to see it.
    const found = await defined;
    if (!found?.definitions[0] || found.newer || signal.aborted) return;
    const staysInFile = isSameFile(source, placeOf(found.definitions[0], found.snapshot));
    jumpedWith = found.sure || staysInFile ? undefined : found;
    /** @type {HTMLElement | null} */ (element.querySelector(".definitions .place .stop"))?.click();
  };

  /** If a jump to a best match has led here, it shows that answer, and returns a promise of all its links. */
  const showJumpedWith = () => {
    const found = jumpedWith;
    jumpedWith = undefined;
    const best = found?.definitions[0];
    if (!best || !isSameFile(source, placeOf(best, found.snapshot))) return undefined;
    const words = wordsOf(lines.shownLine(best.line));
    const word = words.find(({ text }) => text === found.name) ?? words[0];
    return word && show(word, Promise.resolve(found)).done;
  };

  watchPointer(lines, highlight, onClick);
  const cursor = wordCursor(lines, highlight, showAndFocus);

  /** @returns {Position["followed"]} */
  const position = () => (followed && !symbols.element.hidden ? { blob, line: followed.line, offset: followed.offset } : undefined);

  /**
   * If it shows a name anew, it returns a promise of all its links.
   * @param {Position} position
   */
  const restore = ({ followed: saved }) => {
    const word = saved?.blob === blob && wordsOf(lines.shownLine(saved.line)).find(({ offset }) => offset === saved.offset);
    if (word) cursor.startAt(word);
    if (word && JSON.stringify(saved) !== JSON.stringify(position())) return show(word).done;
    if (!word && followed) close();
    return undefined;
  };
  return { cursor, drop, close, position, restore, showJumpedWith };
}
