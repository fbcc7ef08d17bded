package gitpush

import (
	"maps"
	"time"
)

// deletionTime is far longer than `rm -rf` takes for a folder of a million files.
const deletionTime = 10 * time.Minute

// ruleMemory keeps a plain folder's rules in force for deletionTime after they have gone. `rm -rf` can remove a .gitignore,
// or the .git of the work tree above, long before the files that they kept out.
type ruleMemory struct {
	// files has the content of each .gitignore, by its folder.
	files map[string]remembered[[]byte]
	// top is the highest folder whose rules have counted.
	top remembered[string]
	// wasUsed is set when a .gitignore is recalled.
	wasUsed bool
}

type remembered[T any] struct {
	value T
	// missedAt is when it was first found to be gone, or zero.
	missedAt time.Time
}

// stillCounts is asked when the value is found to be gone.
func (r *remembered[T]) stillCounts() bool {
	if r.missedAt.IsZero() {
		r.missedAt = time.Now()
	}
	return time.Since(r.missedAt) < deletionTime
}

func (m *ruleMemory) keep(dir string, rules []byte) {
	if m.files == nil {
		m.files = map[string]remembered[[]byte]{}
	}
	m.files[dir] = remembered[[]byte]{value: rules}
}

// recall is for a folder that has no .gitignore now.
func (m *ruleMemory) recall(dir string) (rules []byte, count bool) {
	file, isKnown := m.files[dir]
	if !isKnown || !file.stillCounts() {
		return nil, false
	}
	m.files[dir], m.wasUsed = file, true
	return file.value, true
}

func (m *ruleMemory) forgetGoneFolders() {
	maps.DeleteFunc(m.files, func(dir string, _ remembered[[]byte]) bool { return !isStillThere(dir) })
}

// topOf is ruleTop, or the higher folder that ruleTop has lately given.
func (m *ruleMemory) topOf(dir string) string {
	top := ruleTop(dir)
	if m.top.value != "" && isUnder(top, m.top.value) && m.top.stillCounts() {
		return m.top.value
	}
	if top != dir {
		m.top = remembered[string]{value: top}
	}
	return top
}
