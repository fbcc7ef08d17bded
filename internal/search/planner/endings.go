package planner

import (
	"regexp/syntax"

	"github.com/spur-search/spur/internal/search/query"
)

// Endings returns folded strings, one of which ends every line or text that the pattern matches. It is nil if it knows none.
func Endings(p *query.Pattern) []string {
	re := p.Regexp
	if re.Op != syntax.OpConcat {
		return nil
	}
	if last := re.Sub[len(re.Sub)-1]; last.Op != syntax.OpEndText && last.Op != syntax.OpEndLine {
		return nil
	}
	ends := analyzer{view: &foldedView, multiline: p.Multiline, maxSet: narrowSet}.analyze(re).suffix.strings
	if isOpen(ends) {
		return nil
	}
	return ends
}

// Wholes returns folded strings, one of which is the whole of every line or text that the pattern matches. It is nil if it knows none.
func Wholes(p *query.Pattern) []string {
	ends := Endings(p)
	if ends == nil {
		return nil
	}
	if first := p.Regexp.Sub[0]; first.Op != syntax.OpBeginText && first.Op != syntax.OpBeginLine {
		return nil
	}
	if !(analyzer{view: &foldedView, multiline: p.Multiline, maxSet: narrowSet}).analyze(p.Regexp).exact {
		return nil
	}
	return ends
}
