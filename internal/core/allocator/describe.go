package allocator

import "fmt"

// DescribeHolder returns the quoted id for a message, after the quoted name if there is one.
func DescribeHolder(name, id string) string {
	if name == "" {
		return fmt.Sprintf("%q", id)
	}
	return fmt.Sprintf("%q (%q)", name, id)
}
