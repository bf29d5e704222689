module kestrelgrid.example/assay/experiments/bls

go 1.26.8

require (
	github.com/cloudflare/circl v1.6.5
	github.com/drand/kyber v1.3.3
	github.com/drand/kyber-bls12381 v0.3.5
	kestrelgrid.example/assay v0.0.0
)

require (
	github.com/bits-and-blooms/bitset v1.26.0 // indirect
	github.com/consensys/gnark-crypto v0.22.0 // indirect
	github.com/kilic/bls12-381 v0.1.0 // indirect
	golang.org/x/crypto v0.62.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace kestrelgrid.example/assay => ../..
