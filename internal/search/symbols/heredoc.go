package symbols

import "bytes"

// heredocs are those that were opened on the current line. Their bodies begin on the next.
type heredocs struct {
	terminators [4][]byte
	// isVerbatim marks those whose bodies hold no code.
	isVerbatim [4]bool
	count      int
	// lastEnd is the end of the last body that was passed.
	lastEnd int
}

// openHeredoc reads the terminator that stands at i, bare or in quotes, and returns its end.
func (l *lexer) openHeredoc(i int) int {
	end := l.wordEnd(i)
	quote := l.at(i)
	if quote == '!' {
		end = l.wordEnd(i + 1)
	}
	terminator := l.text[i:end]
	if isAnyOf(quote, '"', '\'', '`') {
		end = l.pastString(i+1, quoting{closer: delimiter(quote), oneLine: true})
		terminator = bytes.Trim(l.text[i:end], delimiter(quote))
	}
	if len(terminator) > 0 && l.heredocs.count < len(l.heredocs.terminators) {
		l.heredocs.terminators[l.heredocs.count] = terminator
		l.heredocs.isVerbatim[l.heredocs.count] = quote == '\'' || l.grammar == Shell && (quote == '"' || l.at(i-1) == '\\')
		l.heredocs.count++
	}
	return end
}

// pastHeredocs returns the end of the bodies that begin at i.
func (l *lexer) pastHeredocs(i int) int {
	for n, terminator := range l.heredocs.terminators[:l.heredocs.count] {
		body := i
		for i < len(l.text) {
			start, end := l.pastBlanks(i), l.lineEnd(i)
			rest, found := bytes.CutPrefix(l.text[start:end], terminator)
			endsSubstitution := l.grammar == Shell && l.at(end-len(rest)) == ')'               // as in $(cat <<EOF ... EOF)
			if found && (endsSubstitution || l.grammar == PHP && !l.isWordAt(end-len(rest))) { // Code goes on after the terminator.
				i = end - len(rest)
				break
			}
			i = min(end+1, len(l.text))
			if found && len(bytes.TrimSpace(rest)) == 0 {
				break
			}
		}
		if l.names != nil && !l.heredocs.isVerbatim[n] {
			l.names.readHeredoc(body, i)
		}
	}
	l.heredocs.count, l.heredocs.lastEnd = 0, i
	return i
}

// delimiter returns a punctuation character as a string, without allocating.
func delimiter(c byte) string { return delimiters[c] }

var delimiters = func() (all [256]string) {
	for c := range all {
		all[c] = string([]byte{byte(c)})
	}
	return all
}()
