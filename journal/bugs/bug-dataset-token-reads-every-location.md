# A token for one dataset reads every allowed S3 location

**Found by** a model review of the code. It can load any of them into its dataset.

**Cause.** Neither `--allow-location` nor a token relates a location to a dataset.

**Open.** The nodes cannot tell which locations are meant for which token. Refusing such tokens would end their documented S3
loads, and anything else needs a new setting.

**Test.** The script is expected to fail.
