package query

import "strings"

// Parts returns the whole names with which a path's pattern begins, and those of them that must be folders.
// Both are a and b for a/b/*.go. A regex has none.
func (p *Pattern) Parts() (parts, folders []string) {
	if p.form == Slashed {
		return nil, nil
	}
	parts = strings.Split(strings.TrimPrefix(p.source, "/"), "/")
	for i, part := range parts {
		if part == "" || (p.form == globbed && strings.ContainsAny(part, "*?{")) {
			return parts[:i], parts[:i]
		}
	}
	return parts, parts[:len(parts)-1]
}
