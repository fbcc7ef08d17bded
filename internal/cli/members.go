package cli

import (
	"encoding/csv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/secret"
)

// trimName removes the spaces and invisible marks, such as a byte-order mark, that come with a name from a file or a web page.
func trimName(name string) string {
	return strings.TrimFunc(name, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// members reads the users that arguments name, and those of a file unless its path is "". There is at least one.
func members(args []string, path string) ([]string, error) {
	var lists []string
	if path != "" {
		text, err := secret.Read(path)
		if err != nil {
			return nil, err
		}
		lists = append(lists, text)
	}
	var users []string
	for _, list := range append(lists, args...) {
		names, err := splitNames(list)
		if err != nil {
			return nil, err
		}
		users = append(users, names...)
	}
	if len(users) == 0 {
		return nil, &api.Error{Message: "no user is named", Hint: "Nothing has changed. To remove every member, use 'spur team clear'."}
	}
	return users, nil
}

// splitNames reads one name on each line, or one line of names. It refuses a table, whose other columns would become members.
func splitNames(list string) ([]string, error) {
	if !utf8.ValidString(list) {
		return nil, &api.Error{Message: "the list of users isn't UTF-8", Hint: "Save it as UTF-8. UTF-16 works too, with --file."}
	}
	var names []string
	lines := 0
	for line := range strings.Lines(strings.ReplaceAll(list, "\r", "\n")) {
		cells, err := splitLine(trimName(line))
		if err != nil {
			return nil, err
		}
		if len(cells) > 0 {
			lines++
		}
		names = append(names, cells...)
		if lines > 1 && len(names) > lines {
			return nil, api.Errorf(api.CodeInvalidRequest, "Give one name on each line, or one line of names. Put a name that holds a comma in double quotes.",
				"the list of users has several columns, at or before %.80q", trimName(line))
		}
	}
	return names, nil
}

// splitLine splits at commas, semicolons and tabs, unless they are in double quotes.
func splitLine(line string) ([]string, error) {
	if line == "" {
		return nil, nil
	}
	if isDistinguishedName(line) {
		return []string{line}, nil
	}
	var names []string
	reader := csv.NewReader(strings.NewReader(unquotedToCommas(line)))
	reader.TrimLeadingSpace = true
	cells, err := reader.Read()
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, `Put the whole name in double quotes, and write a quote in it as "".`, "%.80q has a stray quote", line)
	}
	for _, cell := range cells {
		name := trimName(cell)
		if name != "" {
			names = append(names, name)
		}
	}
	return names, nil
}

// isDistinguishedName recognises LDAP's cn=ann,ou=eng, which is one user.
func isDistinguishedName(line string) bool {
	first, _, _ := strings.Cut(line, ",")
	return strings.Contains(strings.TrimRight(first, "="), "=") && !strings.HasPrefix(line, `"`)
}

func unquotedToCommas(line string) string {
	quoted := false
	return strings.Map(func(r rune) rune {
		if r == '"' {
			quoted = !quoted
		}
		if !quoted && (r == ';' || r == '\t') {
			return ','
		}
		return r
	}, line)
}
