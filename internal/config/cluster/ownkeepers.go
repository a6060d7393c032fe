package cluster

import (
	"errors"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// WithOwnKeepers is another cluster file, with this one's keepers in place of those that it lists.
func (c *Config) WithOwnKeepers(text []byte) (*Config, error) {
	own, other := Defaults(), Defaults() // decoded again, to keep relative paths relative
	err := errors.Join(strictyaml.Decode(c.path, c.Text(), own).Err(), strictyaml.Decode(c.path, text, other).Err())
	if err != nil {
		return nil, err
	}
	other.Nodes = slices.DeleteFunc(other.Nodes, func(n *Node) bool { return n.Role == Keeper })
	other.Nodes = append(other.Nodes, own.Select("", Keeper)...)
	if text, err = strictyaml.Marshal(other); err != nil {
		return nil, err
	}
	return c.ParseBeside(text)
}
