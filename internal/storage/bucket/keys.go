package bucket

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

func findKeys(file string) (*credentials.Credentials, error) {
	keys, wanted := credentials.NewEnvAWS(), "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add &credentials=FILE"
	if file != "" {
		keys, wanted = credentials.New(keyFile(file)), file+" must have aws_access_key_id and aws_secret_access_key under [default]"
	}
	found, err := keys.GetWithContext(nil)
	if unread, ok := errors.AsType[*fs.PathError](err); ok {
		wanted = unread.Error()
	}
	if err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, fmt.Errorf("the bucket's credentials are missing: %s", wanted)
	}
	return keys, nil
}

// keyFile is the path of a file of credentials. minio's own reader of those cuts a secret at # or ;.
type keyFile string

// RetrieveWithCredContext reads the file.
func (f keyFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, string(f))
	if _, isUnread := errors.AsType[*fs.PathError](err); isUnread {
		return credentials.Value{}, err
	}
	if err != nil {
		return credentials.Value{}, fmt.Errorf("%s is not a file of credentials", f) // the library's error may quote a secret
	}
	profile := file.Section("default")
	return credentials.Value{
		AccessKeyID: profile.Key("aws_access_key_id").Value(), SecretAccessKey: profile.Key("aws_secret_access_key").Value(),
		SessionToken: profile.Key("aws_session_token").Value(), SignerType: credentials.SignatureV4,
	}, nil
}

// Retrieve is the same, for the library's older interface.
func (f keyFile) Retrieve() (credentials.Value, error) { return f.RetrieveWithCredContext(nil) }

// IsExpired has the file read for each request, so that new keys need no restart.
func (keyFile) IsExpired() bool { return true }
