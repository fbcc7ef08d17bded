package ranking

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// reporting matches a line, and no comment, that throws, logs or prints a string without escapes.
	reporting = regexp.MustCompile(`^\s*(?:[^\s/*#"][^"]*?)?(?i:throw|raise|err|exception|log|warn|fail|panic|bail|print)[^"]*"([^"\\]{20,100})"`)
	// placeholder matches those of any language, and soleValue one that the table's last row fills in.
	placeholder = regexp.MustCompile(`[%{$]`)
	soleValue   = regexp.MustCompile(`^([^%{$]*)%([ds])([^%{$]*)$`)
)

// messagesIn returns the different messages of at least four words that the files report, sorted.
func messagesIn(files []*File) []string {
	const leastWords = 4
	all := map[string]bool{}
	for _, file := range files {
		for line := range bytes.Lines(file.Text) {
			if bytes.IndexByte(line, '"') < 0 || len(line) > 300 {
				continue
			}
			match := reporting.FindSubmatch(line)
			if match != nil && len(bytes.Fields(match[1])) >= leastWords {
				all[string(match[1])] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(all))
}

func plainMessages(files []*File, _ *rand.Rand) (queries []typedQuery) {
	for _, message := range messagesIn(files) {
		if !placeholder.MatchString(message) {
			queries = append(queries, typedQuery{text: strings.TrimSpace(message), source: message})
		}
	}
	return queries
}

// messagesWithValues fills in a number for %d. For %s, it draws a plain word, an identifier or a path.
func messagesWithValues(files []*File, random *rand.Rand) (queries []typedQuery) {
	words := []string{"orders", "alice", "default", "staging", "payments", "primary", "blue", "session"}
	for _, message := range messagesIn(files) {
		parts := soleValue.FindStringSubmatch(message)
		if parts == nil {
			continue
		}
		word, number := words[random.IntN(len(words))], random.IntN(20_000)
		form, value := "`%d`", strconv.Itoa(number)
		if parts[2] == "s" {
			forms := [][2]string{{"a plain word", word}, {"an identifier", fmt.Sprintf("%s_v%d", word, number%10)}, {"a path", "/var/lib/" + word + ".db"}}
			chosen := forms[random.IntN(len(forms))]
			form, value = "`%s`, as "+chosen[0], chosen[1]
		}
		queries = append(queries, typedQuery{text: strings.TrimSpace(parts[1] + value + parts[3]), form: form, source: message})
	}
	return queries
}
