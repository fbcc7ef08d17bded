package load

import (
	"fmt"
	"strconv"
	"strings"
)

// Part is one client machine's share of the work, written i/n. The zero Part is all of it.
type Part struct{ index, others int }

func (p Part) count() int { return p.others + 1 }

func (p Part) owns(number int) bool { return number%p.count() == p.index }

// Index counts from 0.
func (p Part) Index() int { return p.index }

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.index, p.count()) }

// Type names the flag's value in help.
func (Part) Type() string { return "i/n" }

// Set parses i/n.
func (p *Part) Set(text string) error {
	left, right, _ := strings.Cut(text, "/")
	index, badIndex := strconv.Atoi(left)
	count, badCount := strconv.Atoi(right)
	if badIndex != nil || badCount != nil || index < 0 || index >= count {
		return fmt.Errorf("%q is not a part such as 0/4, 1/4, 2/4 or 3/4", text)
	}
	*p = Part{index, count - 1}
	return nil
}
