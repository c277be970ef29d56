# REP-14: `--config` took YAML's spelling for its value

**Fixed.** Found at 49e901c7.

**How it showed.** With `name: *machine` a node joined as "machine". `domain: null` gave the domain "null", and a second document was ignored.

**Cause.** Flags were set from the parser's nodes.

**Fix.** The YAML library decodes each value, into the flag's type. A null sets nothing, and what the library would drop is refused. See [files.md](../files.md).

**Shown by** `TestAConfigurationMeansWhatItsYAMLMeans` and `TestAMappingMeansWhatItsYAMLMeans`.
