package gitpush

import (
	"maps"
	"time"
)

// deletionTime is far longer than `rm -rf` takes for a folder of a million files.
const deletionTime = 10 * time.Minute

// ruleMemory keeps a plain folder's rules in force for deletionTime after they have gone. `rm -rf` can remove a .gitignore
// long before the files that it kept out.
type ruleMemory struct {
	// files has the content of each .gitignore, by its folder.
	files map[string]remembered
	// wasUsed is set when a .gitignore is recalled.
	wasUsed bool
}

type remembered struct {
	rules []byte
	// missedAt is when it was first found to be gone, or zero.
	missedAt time.Time
}

// stillCounts is asked when the file is found to be gone.
func (r *remembered) stillCounts() bool {
	if r.missedAt.IsZero() {
		r.missedAt = time.Now()
	}
	return time.Since(r.missedAt) < deletionTime
}

func (m *ruleMemory) keep(dir string, rules []byte) {
	if m.files == nil {
		m.files = map[string]remembered{}
	}
	m.files[dir] = remembered{rules: rules}
}

// recall is for a folder that has no .gitignore now.
func (m *ruleMemory) recall(dir string) (rules []byte, count bool) {
	file, isKnown := m.files[dir]
	if !isKnown || !file.stillCounts() {
		return nil, false
	}
	m.files[dir], m.wasUsed = file, true
	return file.rules, true
}

func (m *ruleMemory) forgetGoneFolders() {
	maps.DeleteFunc(m.files, func(dir string, _ remembered) bool { return !isStillThere(dir) })
}
