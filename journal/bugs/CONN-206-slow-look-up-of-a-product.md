# CONN-206: A slow look-up cost the sink a product's publications

**Found** by a later check of the connectors.

**How it showed.** Two nodes were frozen just after `product add`, and the topic lacked some publications for good.

**Cause.** The look-up's timeout was taken for no news.

**Fix.** The sink writes by keys, and looks products up only at its start, where a failure is an error. See [CONN-205](CONN-205-sink-and-products.md) for the rest of that change, and its cost.

**Test.** `TestTheSinkFollowsProductsThroughARestore`, in which the look-up fails for another reason.
