package symbols

import (
	"bytes"
	"slices"
)

// A call may wrap a function in another, as guard(async () => {}) does, or compute a value with it, as rows.map(() => {}) does.
// Tokens can't prove which. A plain function's call is taken for a wrapper's and a method's isn't, unless the name is well known.

// readCall reads a value that begins with a name, and so may be a call.
func (r *jsReader) readCall(a assignment) {
	callee := r.token
	if r.at(callee.end) == '.' { // as in React.useCallback
		callee.start, callee.end = callee.end+1, r.wordEnd(callee.end+1)
	}
	name, isCall := r.bytesOf(callee), r.beginsArguments(callee.end)
	switch {
	case isCall && alwaysWraps(name):
		r.define(a.name, a.ifFunction)
	case isCall && a.otherwise == 0 && callee == r.token && mayWrap(name):
		r.upcoming = jsFrame{wrapped: a.name}
	default:
		r.define(a.name, a.otherwise)
	}
}

// readWrapped reads the start of a call's arguments. A label or a number may come before the function, as in traced("save", () => {}).
func (r *jsReader) readWrapped(name token) {
	if c := r.peek(); c == '"' || c == '\'' || r.classes[c] == digit {
		r.next()
		if r.peek() != ',' {
			return
		}
		r.next()
	}
	r.readValue(assignment{name: name, ifFunction: Variable, ifArrow: Variable, isKept: true})
}

// beginsArguments reports whether a ( stands at an offset, or type arguments and a (.
func (r *jsReader) beginsArguments(i int) bool {
	if r.at(i) != '<' {
		return r.at(i) == '('
	}
	const longestTypes = 200
	types, _, isCall := bytes.Cut(r.text[i:min(len(r.text), i+longestTypes)], []byte(">("))
	return isCall && !bytes.ContainsAny(types, ";\n?")
}

// alwaysWraps reports the functions of React, Lodash and Node that return a function, whatever their arguments are.
func alwaysWraps(name []byte) bool {
	switch string(name) {
	case "useCallback", "memo", "forwardRef", "debounce", "throttle", "memoize", "curry", "promisify":
		return true
	}
	return false
}

// wordsOfWrappingHooks tell the hooks that return a function from useMemo, useState and useSelector.
var wordsOfWrappingHooks = []string{"Callback", "Event", "Fn", "Handler", "Debounce", "Throttle"}

// mayWrap is false for the well-known functions that take a function and return something else.
func mayWrap(name []byte) bool {
	if hook, isHook := bytes.CutPrefix(name, []byte("use")); isHook && len(hook) > 0 && isUpper(hook[0]) {
		return slices.ContainsFunc(wordsOfWrappingHooks, func(word string) bool { return bytes.Contains(hook, []byte(word)) })
	}
	switch string(name) {
	case "setTimeout", "setInterval", "setImmediate", "requestAnimationFrame", "requestIdleCallback",
		"computed", "watch", "effect", "createMemo", "untrack", "subscribe", "renderHook", "expect",
		"map", "filter", "reduce", "find", "some", "every":
		return false
	}
	return true
}
