add_layer(cluster stormmesh_runtime)
