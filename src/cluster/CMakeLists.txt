add_layer(cluster stormmesh_harness)
