# The joining guide omitted `--base-rate`

An independent tester of the operator's tools noted it. Founders who followed `docs/start/joining.md` kept the default fraud
rate, which no later version can change. The guide now explains the option where version 1 is built. No code changed,
so there is no test.
