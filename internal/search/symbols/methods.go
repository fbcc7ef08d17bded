package symbols

import (
	"bytes"
)

// longestHead is the most that is read before a name on its line. A name that has more is minified, and counts as no method.
const longestHead = 256

// IsMajor reports the definitions that a search for a name most likely means: types, macros, and the functions that are no methods.
// The others often only rename one of those, as const A = lib.A does, or implement or wrap it.
func (d Definition) IsMajor() bool {
	return d.Kind.hasBody() && !d.IsMethod
}

// markMethods sets IsMethod. It goes by the start of each function's line, since the rules keep no track of what encloses it.
func markMethods(g Grammar, text []byte, definitions []Definition) {
	for i, d := range definitions {
		if d.Kind != Function {
			continue
		}
		head := text[max(0, d.Start-longestHead):d.Start]
		lineStart := bytes.LastIndexByte(head, '\n') + 1
		if lineStart > 0 || d.Start <= longestHead {
			definitions[i].IsMethod = leadsToMethod(g, head[lineStart:])
		}
	}
}

// leadsToMethod reports whether a function is a method, or is nested, given what precedes its name on its line.
func leadsToMethod(g Grammar, head []byte) bool {
	isIndented := len(head) > 0 && (head[0] == ' ' || head[0] == '\t')
	switch g {
	case Shell:
		return false
	case Go:
		return isIndented || bytes.HasPrefix(head, []byte("func ("))
	case C:
		isObjectiveC := len(head) > 0 && (head[0] == '-' || head[0] == '+')
		return isIndented || isObjectiveC || bytes.HasSuffix(head, []byte("::"))
	case JavaScript, Component:
		// A module's functions are often inside a wrapper or a namespace, but only they are declared by a keyword.
		return isIndented && !declaresInJavaScript(head)
	default:
		return isIndented
	}
}

func declaresInJavaScript(head []byte) bool {
	for word := range bytes.FieldsSeq(head) {
		switch string(word) {
		case "function", "function*", "const", "let", "var":
			return true
		}
	}
	return false
}
