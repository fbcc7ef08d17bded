package roles

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/store/objstore"
)

const s3Scheme = "s3://"

// storeFlags say where the object store is.
type storeFlags struct {
	location, region string
	endpoints        []string
	role             bool
	// flag is the name of the flag that gives location, if it isn't --store.
	flag string
	// listEverywhere is as in objstore.S3Config.
	listEverywhere bool
}

func (f *storeFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.location, "store", "", "the object store: a `folder`, or s3://BUCKET[/PREFIX] with keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringSliceVar(&f.endpoints, "s3-endpoints", nil, "`URLs` of the S3 servers, one for each host")
	flags.StringVar(&f.region, "s3-region", "", "the bucket's `region` (default: the one in an AWS endpoint's name, or us-east-1)")
	// It renews keys by itself, so none is kept in a file. It is off because it asks AWS's metadata service, which other stores lack. Turn it on
	// for a machine, container or pod that has a role.
	flags.BoolVar(&f.role, "s3-role", false, "take keys from the AWS role of this machine, container or pod")
}

// addAs adds the flags of a second store. A bucket has the first store's servers and keys unless it is given its own.
func (f *storeFlags) addAs(flags *pflag.FlagSet, name, help string) {
	f.flag = name
	flags.StringVar(&f.location, name, "", fmt.Sprintf("%s: a `folder`, or s3://BUCKET with keys in %s and %s if they aren't the store's",
		help, variableOf(name+"-access-key-id"), variableOf(name+"-secret-access-key")))
	flags.StringSliceVar(&f.endpoints, name+"-s3-endpoints", nil, "`URLs` of that bucket's servers, if not the store's")
	flags.StringVar(&f.region, name+"-s3-region", "", "that bucket's `region`, if not the store's")
}

// openBeside opens a store that was added with addAs.
func (f *storeFlags) openBeside(first storeFlags) (objstore.Store, error) {
	f.region = cmp.Or(f.region, first.region)
	if !f.isFolder() && len(f.endpoints) == 0 {
		f.endpoints = first.endpoints
	}
	f.role = first.role && !f.hasOwnKeys()
	return f.open()
}

func (f *storeFlags) hasOwnKeys() bool {
	return f.flag != "" && os.Getenv(variableOf(f.flag)+"_ACCESS_KEY_ID") != ""
}

// key returns a part of the bucket's credentials from the environment.
func (f *storeFlags) key(name string) string {
	variable := "AWS_" + name
	if f.hasOwnKeys() {
		variable = variableOf(f.flag) + "_" + name
	}
	return strings.TrimSpace(os.Getenv(variable))
}

// checkMounted returns objstore.ErrNoStore for a folder that holds no store.
func (f *storeFlags) checkMounted() error {
	if !f.isFolder() {
		return nil
	}
	return objstore.CheckDir(f.location)
}

// args returns the flags that name the same store.
func (f *storeFlags) args() []string {
	if len(f.endpoints) == 0 {
		return []string{"--store", f.location}
	}
	return []string{"--store", f.location, "--s3-endpoints", strings.Join(f.endpoints, ","), "--s3-region", f.region, "--s3-role=" + strconv.FormatBool(f.role)}
}

// isFolder reports whether the store is in a folder.
func (f *storeFlags) isFolder() bool { return !strings.Contains(f.location, "://") }

// create makes a store in a folder that has none. A bucket is the operator's to make.
func (f *storeFlags) create() error {
	if !f.isFolder() {
		return nil
	}
	_, err := objstore.OpenDir(f.location)
	return err
}

// open never creates a store, since its folder may only be waiting to be mounted.
func (f *storeFlags) open() (objstore.Store, error) {
	bucket, isS3 := strings.CutPrefix(f.location, s3Scheme)
	switch {
	case !isS3 && !f.isFolder():
		return nil, fmt.Errorf("--%s: %q is neither a folder nor s3://BUCKET", cmp.Or(f.flag, "store"), f.location)
	case !isS3 && len(f.endpoints) > 0 && f.flag != "":
		return nil, fmt.Errorf("--%[1]s-s3-endpoints needs --%[1]s s3://BUCKET", f.flag)
	case !isS3 && len(f.endpoints) > 0:
		return nil, errors.New("--s3-endpoints needs --store s3://BUCKET")
	case !isS3:
		return objstore.AttachDir(f.location), nil
	}
	bucket, prefix, _ := strings.Cut(bucket, "/")
	return objstore.OpenS3(objstore.S3Config{
		Endpoints: f.endpoints, Bucket: bucket, Prefix: prefix, Region: f.region, Role: f.role, ListEverywhere: f.listEverywhere,
		AccessKey: f.key("ACCESS_KEY_ID"), SecretKey: f.key("SECRET_ACCESS_KEY"), SessionToken: f.key("SESSION_TOKEN"),
	})
}
