package inventory

import "maps"

// Tags is the part of a run's record that has the marks by which people find the run.
type Tags struct {
	ByName map[string]Tag `cbor:"1,keyasint,omitempty"`
	// Version counts the commands, and Removed is the Version of the last that removed a tag.
	Version uint64 `cbor:"2,keyasint,omitempty"`
	Removed uint64 `cbor:"3,keyasint,omitempty"`
}

// A Tag says who first gave it, and at which Version it was last given.
type Tag struct {
	Owner string `cbor:"1,keyasint"`
	Given uint64 `cbor:"2,keyasint"`
}

// With is a copy that has a tag.
func (t Tags) With(name, owner string) Tags {
	if had, has := t.ByName[name]; has {
		owner = had.Owner
	}
	byName := map[string]Tag{}
	maps.Copy(byName, t.ByName)
	t.Version++
	byName[name], t.ByName = Tag{owner, t.Version}, byName
	return t
}

// Without is a copy that lacks a tag.
func (t Tags) Without(name string) Tags {
	t.Version++
	t.ByName, t.Removed = maps.Clone(t.ByName), t.Version
	delete(t.ByName, name)
	return t
}

func (t Tags) size() (size int) {
	if t.Version > 0 {
		size = 4 * numberBytes
	}
	for name, tag := range t.ByName {
		size += 4*numberBytes + len(name) + len(tag.Owner)
	}
	return size
}
