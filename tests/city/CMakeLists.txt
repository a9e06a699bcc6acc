add_layer_test(city stormmesh_city)
