add_layer_test(radio stormmesh_radio)
