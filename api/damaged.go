package api

import (
	"fmt"
	"strings"
)

// DescribeDamaged says in one line which repositories an answer withholds, and what brings them back.
func DescribeDamaged(repos []string) string {
	const named = 5
	list := strings.Join(repos[:min(len(repos), named)], ", ")
	if len(repos) > named {
		list += " and others"
	}
	if len(repos) == 1 {
		return fmt.Sprintf("%s has lost data, and is left out until it is pushed again in full", list)
	}
	return fmt.Sprintf("%s have lost data, and are left out until they are pushed again in full", list)
}
