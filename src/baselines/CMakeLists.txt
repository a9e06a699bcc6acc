add_layer(baselines stormmesh_plant)
