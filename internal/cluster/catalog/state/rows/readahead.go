package rows

// storedRows are some rows as they were before the entry.
type storedRows struct {
	byKey map[string]knownRow
	err   error
}

// ReadAhead reads groups of rows on another goroutine, so that the entry finds them in memory. The caller must call next
// once for each group, in order. Each call waits until its group has been read.
func (w *Writer) ReadAhead(groups [][]Key) (next func()) {
	ready, stored := make(chan storedRows, len(groups)), NewReader(w.db)
	go func() {
		for _, keys := range groups {
			found := map[string]knownRow{}
			for _, k := range keys {
				value, exists := stored.read(k)
				found[string(k)] = knownRow{value: value, exists: exists}
			}
			ready <- storedRows{found, stored.err}
		}
	}()
	return func() {
		found := <-ready
		w.Check(found.err)
		for k, row := range found.byKey {
			w.learn(k, row)
		}
	}
}

// learn caches a row as it was before the entry, unless the entry has already read or written the row.
func (w *Writer) learn(k string, stored knownRow) {
	if _, isKnown := w.known[k]; !isKnown {
		w.known[k] = stored
	}
}

// LearnAbsent saves the read of a row that no earlier entry can have written.
func (w *Writer) LearnAbsent(k Key) { w.learn(string(k), knownRow{}) }
