package symbols

import (
	"bytes"
	"slices"
)

// markupReader reads the code in the markup of Vue and Svelte: the names of components, what is in braces, and directives.
type markupReader struct {
	*nameReader
	// isVue says that code takes two braces, and that a plain attribute has none.
	isVue bool
}

// readComponent reads the scripts of a component, and the markup around them.
func (r *nameReader) readComponent() {
	m := markupReader{r, isVue(r.text)}
	done := 0
	r.readCode(func() {
		script := r.text
		r.text = script[:r.start]
		m.readFrom(done)
		r.text = script
		r.read()
		done = len(script)
	})
	m.readFrom(done)
}

// isVue tells a component from Svelte's by the template at its top, and by what its script says, if it has one.
func isVue(text []byte) bool {
	has := func(part string) bool { return bytes.Contains(text, []byte(part)) }
	hasTemplate := bytes.HasPrefix(text, []byte("<template")) || has("\n<template") || has("</script><template")
	return hasTemplate && (!has("<script") || has(" setup") || has("export default") || has("{{ ") || has(">{{"))
}

func (m markupReader) readFrom(i int) {
	for i < len(m.text) && !m.stopped {
		switch {
		case m.hasAt(i, "<!--"):
			i = m.past(i, "-->")
		case m.hasAt(i, "<style") && m.jsxNameEnd(i+1) == i+len("<style"):
			i = m.past(i, "</style")
		case m.isVue && (m.hasAt(i, "\n<i18n") || m.hasAt(i, "\n<docs")): // the usual blocks of other tools
			i = m.pastContents(i+2, m.text[i+2:m.jsxNameEnd(i+2)])
		case m.text[i] == '<' && m.classes[m.at(i+1)] == letter:
			i = m.pastElement(i + 1)
		default:
			i = m.pastByteOrCode(i)
		}
	}
}

func (m markupReader) pastByteOrCode(i int) int {
	endsBlock := m.at(i+1) == '/' && m.isWordAt(i+2) // as Svelte's {/if} does
	if m.text[i] != '{' || endsBlock || m.isVue && m.at(i+1) != '{' {
		return i + 1
	}
	return m.pastInterpolation(i + 1)
}

// pastElement reads an opening tag from its name. With v-pre, it passes the contents too, which are then text.
func (m markupReader) pastElement(start int) int {
	i := m.jsxNameEnd(start)
	name := m.text[start:i]
	if isUpper(name[0]) || m.at(i) == '.' {
		i = max(i, m.pastDottedName(start))
	}
	for i < len(m.text) && m.text[i] != '>' && !m.stopped {
		switch {
		case m.text[i] <= ' ' || m.text[i] == '{':
			i = m.pastByteOrCode(i)
		case m.hasAt(i, "v-pre") && m.jsxNameEnd(i) == i+len("v-pre"):
			i = m.pastTag(i)
			if isEmpty := m.at(i-2) == '/' || slices.Contains([]string{"br", "hr", "img", "input"}, string(name)); isEmpty {
				return i
			}
			return m.pastContents(i, name)
		default:
			i = m.pastAttribute(i)
		}
	}
	return i
}

// pastContents returns an offset within the tag that closes an element, which may hold others of its name.
func (m markupReader) pastContents(i int, name []byte) int {
	isNameAt := func(start int) bool { return bytes.Equal(m.text[start:m.jsxNameEnd(start)], name) }
	for open := 1; open > 0 && i < len(m.text); {
		i = m.past(i, "<")
		if isNameAt(i) {
			open++
		} else if m.at(i) == '/' && isNameAt(i+1) {
			open--
		}
	}
	return i
}

func (m markupReader) pastDottedName(start int) int {
	end := m.wordEnd(start)
	for m.at(end) == '.' {
		end = m.wordEnd(end + 1)
	}
	m.readSpan(start, end)
	return end
}

func (m markupReader) pastAttribute(start int) int {
	end := start + 1
	for m.at(end) > ' ' && !isAnyOf(m.text[end], '=', '>', '{') {
		end++
	}
	hasValue := m.at(m.pastBlanks(end)) == '='
	isOfVue := isAnyOf(m.text[start], ':', '@', '#', '.') || m.hasAt(start, "v-")
	m.readDirective(start, end, hasValue)
	if !hasValue {
		return end
	}
	value := m.pastBlanks(m.pastBlanks(end) + 1)
	quote := m.at(value)
	isQuoted := quote == '"' || quote == '\''
	if isQuoted {
		value++
	}
	end = value
	for end < len(m.text) && (isQuoted && m.text[end] != quote || !isQuoted && m.text[end] > ' ' && m.text[end] != '>') {
		if isOfVue || m.isVue {
			end++
		} else {
			end = m.pastByteOrCode(end)
		}
	}
	if isOfVue {
		m.readSpan(value, end)
	}
	if isQuoted {
		end++
	}
	return end
}

// readDirective reads the code in an attribute's name: what use:tip calls, what bind:value and :title stand for, and the key of :[key].
func (m markupReader) readDirective(start, end int, hasValue bool) {
	name := m.text[start:end]
	if open, closer := bytes.IndexByte(name, '['), bytes.LastIndexByte(name, ']'); open > 0 && !m.hasAt(start, "class:") {
		m.readSpan(start+open+1, start+closer)
		return
	}
	kind, _, hasArgument := bytes.Cut(name, []byte(":"))
	argument := start + len(kind) + 1
	if !hasArgument || m.at(m.wordEnd(argument)) == '-' {
		return
	}
	switch string(kind) {
	case "use", "transition", "in", "out", "animate":
		m.pastDottedName(argument)
	case "", "v-bind", "bind", "class", "style", "let":
		if !hasValue {
			m.readSpan(argument, m.wordEnd(argument))
		}
	}
}
