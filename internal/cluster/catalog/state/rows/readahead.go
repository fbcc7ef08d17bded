package rows

// storedRows are some rows as they were before the entry.
type storedRows struct {
	keys []Key
	rows []knownRow
	err  error
}

// ReadAhead reads groups of rows on another goroutine, so that the entry finds them in memory. The caller must call next
// once for each group, in order. Each call waits until its group has been read.
func (w *Writer) ReadAhead(groups [][]Key) (next func()) {
	ready, stored := make(chan storedRows, len(groups)), &finder{db: w.db}
	w.readingAhead.Go(func() {
		defer stored.close() //nolint:errcheck // It can only repeat an error of find.
		for _, keys := range groups {
			found := storedRows{keys: keys, rows: make([]knownRow, len(keys))}
			for i := 0; i < len(keys) && found.err == nil; i++ {
				found.rows[i], found.err = stored.find(keys[i])
			}
			ready <- found
		}
	})
	return func() {
		found := <-ready
		w.Check(found.err)
		for i, k := range found.keys {
			w.learn(string(k), found.rows[i])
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
