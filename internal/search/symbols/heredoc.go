package symbols

import (
	"bytes"
	"strings"
)

// heredocs are those that were opened on the current line. Their bodies begin on the next.
type heredocs struct {
	open  [8]heredoc
	count int
	// lastEnd is the end of the last body that was passed.
	lastEnd int
}

type heredoc struct {
	terminator []byte
	// isVerbatim says that its body holds no code.
	isVerbatim, mayBeIndented bool
}

// openHeredoc reads the terminator that stands at i, bare or in quotes, and returns its end.
func (l *lexer) openHeredoc(i int, mayBeIndented bool) int {
	end, quote := l.wordEnd(i), l.at(i)
	h := heredoc{terminator: l.text[i:end], isVerbatim: quote == '\'', mayBeIndented: mayBeIndented}
	if l.grammar == Shell {
		end = l.shellWordEnd(i)
		h.terminator = l.text[i:end]
		h.isVerbatim = bytes.ContainsAny(h.terminator, shellQuotes)
	} else if isAnyOf(quote, '"', '\'', '`') {
		end = l.pastString(i+1, quoting{closer: delimiter(quote), oneLine: true})
		h.terminator = bytes.Trim(l.text[i:end], delimiter(quote))
	}
	if end > i && end-i <= maxName && l.heredocs.count < len(l.heredocs.open) {
		l.heredocs.open[l.heredocs.count] = h
		l.heredocs.count++
	}
	return end
}

// shellQuotes may stand anywhere in a shell's terminator, and are no part of it.
const shellQuotes = `"'\`

func (l *lexer) shellWordEnd(i int) int {
	for l.at(i) > ' ' && !isAnyOf(l.text[i], ';', '&', '|', '<', '>', '(', ')', '`') {
		i++
		if quote := l.text[i-1]; quote == '"' || quote == '\'' {
			i = l.pastString(i, quoting{closer: delimiter(quote), oneLine: true})
		}
	}
	return i
}

// cutTerminator is bytes.CutPrefix for one as it was written.
func (in *input) cutTerminator(line, terminator []byte) (rest []byte, found bool) {
	for _, c := range terminator {
		switch {
		case in.grammar == Shell && strings.IndexByte(shellQuotes, c) >= 0:
		case len(line) == 0 || line[0] != c:
			return line, false
		default:
			line = line[1:]
		}
	}
	return line, true
}

// pastHeredocs returns the end of the bodies that begin at i.
func (l *lexer) pastHeredocs(i int) int {
	for _, h := range l.heredocs.open[:l.heredocs.count] {
		body := i
		for i < len(l.text) {
			start, end := l.pastBlanks(i), l.lineEnd(i)
			rest, found := l.cutTerminator(l.text[start:end], h.terminator)
			found = found && (h.mayBeIndented || start == i)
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
		if l.names != nil && !h.isVerbatim {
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
