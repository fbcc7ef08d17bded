// Work that newer work makes pointless, such as a look-up for what was typed before the last key.

/**
 * Returns a function that begins a task, and aborts the one before.
 * @param {AbortSignal} [parent] aborts them all
 */
export function latestOnly(parent) {
  let current = new AbortController();
  return () => {
    current.abort();
    current = new AbortController();
    return parent ? AbortSignal.any([parent, current.signal]) : current.signal;
  };
}

// Too short to notice, and long enough that a burst of keys makes one request.
const typingPauseMS = 60;

/**
 * Waits for the next key, and throws if one comes.
 * @param {AbortSignal} signal
 */
export async function typingPause(signal) {
  await new Promise((resolve) => setTimeout(resolve, typingPauseMS));
  signal.throwIfAborted();
}
