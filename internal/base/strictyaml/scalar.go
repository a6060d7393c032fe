package strictyaml

import (
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

var (
	// padding is the zeros in front of a number, which would make YAML read it as octal.
	padding = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)
	// unitless is a size that may be meant in MB or GB: `memory: 8000` is 8 GB to those who know Slurm.
	unitless = regexp.MustCompile(`^0*[1-9][0-9]{0,5}$|\.[0-9]+ ?B?$`)
)

// scalar reads a single value into what target points to, and reports whether it is one of that type.
func scalar(n *yaml.Node, target any) bool {
	if n.Kind != yaml.ScalarNode || isEmpty(n) {
		return false
	}
	switch target := target.(type) {
	case *bytesize.Size:
		return !unitless.MatchString(n.Value) && target.UnmarshalText([]byte(n.Value)) == nil
	case *bytesize.Rate:
		size, perSecond := strings.CutSuffix(n.Value, "/s")
		return perSecond && scalar(&yaml.Node{Kind: yaml.ScalarNode, Value: size}, (*bytesize.Size)(target))
	case *time.Duration:
		var err error
		*target, err = clock.ParseDuration(n.Value)
		return err == nil
	}
	v := reflect.ValueOf(target).Elem()
	if v.Kind() == reflect.String {
		return n.Decode(target) == nil
	}
	plain := yaml.Node{Kind: yaml.ScalarNode, Value: padding.ReplaceAllString(n.Value, "$1$2")}
	fractional := (v.CanInt() || v.CanUint()) && plain.ShortTag() != "!!int" // the library would round it
	return !fractional && !isEmpty(&plain) && plain.Decode(target) == nil
}

// describe says what scalar accepts for a target.
func describe(target any) string {
	switch target.(type) {
	case *bytesize.Size:
		return "a size with its unit, such as 50MB or 4GiB"
	case *bytesize.Rate:
		return "a rate in bytes a second, such as 50MB/s"
	case *time.Duration:
		return "a duration such as 90s or 15m"
	case *bool:
		return "true or false"
	case *int, *int64, *uint32:
		return "a whole number"
	case *float64:
		return "a number"
	}
	return "text"
}
