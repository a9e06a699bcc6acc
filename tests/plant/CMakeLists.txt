add_layer_test(plant stormmesh_plant)
