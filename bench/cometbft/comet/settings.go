package comet

import (
	_ "embed"
	"errors"
	"fmt"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/spf13/viper"
)

//go:embed tuned.toml
var tuned string

// Settings are the keys of CometBFT's config.toml, and an [app] section.
type Settings struct {
	cmtconfig.Config `mapstructure:",squash"`
	App              App `mapstructure:"app"`
}

// App holds the settings of the ABCI application.
type App struct {
	// BlockBytes is the size at which a proposer stops adding transactions.
	BlockBytes int `mapstructure:"block_bytes"`
}

// NewSettings returns CometBFT's defaults, overlaid by tuned.toml and then by
// changes such as "consensus.timeout_commit=100ms".
func NewSettings(changes []string) (*Settings, error) {
	v := viper.New()
	v.SetConfigType("toml")
	if err := v.ReadConfig(strings.NewReader(tuned)); err != nil {
		return nil, err
	}
	for _, change := range changes {
		key, value, ok := strings.Cut(change, "=")
		if !ok {
			return nil, fmt.Errorf("a setting is KEY=VALUE, not %q", change)
		}
		v.Set(key, value)
	}
	s := &Settings{Config: *cmtconfig.DefaultConfig()}
	if err := v.UnmarshalExact(s); err != nil {
		return nil, err
	}
	if s.App.BlockBytes <= 0 {
		return nil, errors.New("app.block_bytes must be above 0")
	}
	return s, s.ValidateBasic()
}
